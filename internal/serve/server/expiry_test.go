package server

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func (c cluster) readAs(credential *auth.Credential) error {
	one := must(client.New(c.addrs(), credential))
	defer one.Close()
	return one.Call(c[0].t.Context(), get(api.PathStatus), nil)
}

// One voter's clock is ten years fast.
func TestCredentialsExpireByTheVotersTime(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{})
	for _, m := range c {
		m.settings.Credential = must(secret.Issue(auth.Node, "localhost"))
	}
	c[0].settings.Ledger.ClockSkew = 10 * 365 * 24 * time.Hour
	c.start()
	soon, gone := must(secret.IssueAt(auth.Reader, "soon", "", time.Now().Add(time.Hour))), must(secret.IssueAt(auth.Admin, "gone", "", time.Now().Add(-time.Minute)))
	for i, m := range c {
		eventually(t, "a read", func() bool { return c[i:i+1].readAs(soon) == nil })
		if first := m.FirstToExpire(); first.ID != soon.ID || !strings.Contains(c[i:i+1].settle().Expiring, soon.ID) {
			t.Errorf("%v is said to expire first", first)
		}
		if err := c[i : i+1].readAs(gone); codeOf(err) != api.Unauthorized || !strings.Contains(err.Error(), "expired") {
			t.Errorf("an expired credential gets %v", err)
		}
	}
}

func TestANodeWhoseCredentialHasExpiredIsShunned(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	c[2].stop()
	c[:2].settle()
	c[2].settings.Credential = must(secret.IssueAt(auth.Node, "localhost", "", time.Now().Add(-time.Minute)))
	c[2].start()
	one := must(client.NewOfOne(c[2].addr, c.addrs(), must(secret.Issue(auth.Reader, "ops"))))
	defer one.Close()
	if err := one.Call(t.Context(), get(api.PathReplica), nil); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("a client gets %v", err)
	}
	if _, err := c[2].Read(t.Context()); err == nil {
		t.Error("it has a quorum")
	}
}
