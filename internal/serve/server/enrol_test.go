package server

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func enrolmentOf(key, old auth.Key, token *auth.Credential) client.Request {
	body := must(json.Marshal(api.Enrolment{Key: string(key), Old: string(old), Site: key.Name(), Token: token.Token()}))
	return client.Request{Method: http.MethodPost, Path: api.PathEnrolments, Body: body}
}

func tokenFor(secret *auth.Credential, site string, life time.Duration) *auth.Credential {
	return must(secret.IssueToken("rollout", site, time.Now().Add(life), auth.Terms{Agents: 10}))
}

// codeAs repeats a request until the cluster itself answers it.
func (c cluster) codeAs(credential *auth.Credential, request client.Request) (code api.Code) {
	one := must(client.New(c.addrs(), credential))
	defer one.Close()
	eventually(c[0].t, request.Path, func() bool {
		err := one.Call(c[0].t.Context(), request, nil)
		code = codeOf(err)
		return err == nil || !slices.Contains([]api.Code{"", api.NoQuorum, api.Throttled}, code)
	})
	return code
}

// No node has the secret, and one's clock is ten years fast.
func TestAnAgentEnrolsRenewsAndIsRevoked(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{})
	for _, m := range c {
		m.settings.Credential = must(secret.Issue(auth.Node, "localhost"))
	}
	c[0].settings.Ledger.ClockSkew = 10 * 365 * 24 * time.Hour
	c.start()
	token, first, second := tokenFor(secret, "ams", time.Hour), auth.NewKey("ams"), auth.NewKey("ams")
	stranger := must(auth.Parse(bytes.Repeat([]byte{2}, 32)))
	for why, bad := range map[string]*auth.Credential{
		"expired": tokenFor(secret, "", -time.Hour), "is for site": tokenFor(secret, "fra", time.Hour),
		"another cluster": tokenFor(stranger, "", time.Hour), "no enrolment token": must(secret.Issue(auth.Reader, "ams")),
	} {
		if err := c.insist(enrolmentOf(first, "", bad), nil); codeOf(err) != api.Unauthorized || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: %v", why, err)
		}
	}
	var holder api.Holder
	c[:1].do(enrolmentOf(first, "", token), &holder)
	if off := time.Until(holder.Expires) - auth.KeyLife; off.Abs() > 24*time.Hour {
		t.Errorf("it expires at %v", holder.Expires)
	}
	c.do(revocationOf(token.ID), nil)
	c[1:2].do(enrolmentOf(second, first, token), nil)
	agent := token.WithKey(second)
	for _, try := range []struct {
		as      *auth.Credential
		request client.Request
		want    api.Code
	}{
		{agent, post(testBatch("ams", 1, 0)), ""},
		{agent, post(testBatch("fra", 1, 0)), api.Denied},
		{agent, get(api.PathStatus), api.Denied},
		{token.WithKey(auth.NewKey("ams")), post(testBatch("ams", 2, 0)), api.Unauthorized},
		{tokenFor(secret, "", time.Hour), post(testBatch("rollout", 1, 0)), api.Denied},
		{must(secret.Issue(auth.Reader, "ops")), get(api.PathCredentials), api.Denied},
		{token, enrolmentOf("hs2.short.ams", "", token), api.Invalid},
	} {
		if got := c[2:].codeAs(try.as, try.request); got != try.want {
			t.Errorf("%s as %s gets %q", try.request.Path, try.as, got)
		}
	}
	if warning := c[2:].settle().Expiring; warning != "" {
		t.Errorf("a token is meant to run out: %s", warning)
	}

	c[2:].do(revocationOf(holder.ID), nil)
	if got := c[2:].codeAs(agent, post(testBatch("ams", 2, 0))); got != api.Unauthorized {
		t.Errorf("once revoked it gets %q", got)
	}
	var holders []api.Holder
	c[2:].do(get(api.PathRevocations+"/"+holder.ID), nil) // It is asked by nobody.
	c[2:].do(get(api.PathCredentials), &holders)
	has := func(role auth.Role, state, token string) bool {
		return slices.ContainsFunc(holders, func(h api.Holder) bool { return h.Role == string(role) && h.State == state && h.Token == token })
	}
	if !has(auth.Agent, api.HolderRevoked, token.ID) || !has(auth.Reader, api.HolderValid, "") || !has(auth.Node, api.HolderValid, "") || has("", api.HolderValid, "") {
		t.Errorf("%+v", holders)
	}

	// A node that is cut off may lack a key, and must send its agent to another.
	c[0].stop()
	c[1].stop()
	if err := c[2:].readAs(token.WithKey(auth.NewKey("ams"))); codeOf(err) == api.Unauthorized || err == nil {
		t.Errorf("with no quorum, an unknown key gets %v", err)
	}
}

func TestSalvageKeepsEnrolments(t *testing.T) {
	own, stray := twoHistories(t)
	token, key := tokenFor(own[0].settings.Credential, "", time.Hour), auth.NewKey("ams")
	stray.do(enrolmentOf(key, "", token), nil)
	own[0].takeStray(stray[0])
	if got := own.codeAs(token.WithKey(key), post(testBatch("ams", 1, 0))); got != "" {
		t.Errorf("the agent gets %q", got)
	}
}

func TestSalvageKeepsAgentsWhoseTokenWasRevokedLater(t *testing.T) {
	own, stray := twoHistories(t)
	token, key := tokenFor(own[0].settings.Credential, "", time.Hour), auth.NewKey("ams")
	stray.do(enrolmentOf(key, "", token), nil)
	stray.do(revocationOf(token.ID), nil)
	own[0].takeStray(stray[0])
	if got := own.codeAs(token.WithKey(key), post(testBatch("ams", 1, 0))); got != "" {
		t.Errorf("the agent gets %q", got)
	}
	if got := own.codeAs(token, enrolmentOf(auth.NewKey("fra"), "", token)); got != api.Unauthorized {
		t.Errorf("the token gets %q", got)
	}
}
