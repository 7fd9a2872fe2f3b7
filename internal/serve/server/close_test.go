package server

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/verdict"
)

func closing(id, body string) client.Request {
	return client.Request{Method: http.MethodPost, Path: api.PathVerdicts + "/" + id + api.SuffixClose, Body: []byte(body), Header: func(h http.Header) {
		h.Set(api.HeaderAfter, "0")
		h.Set(api.HeaderCommand, "one")
	}}
}

func TestAnAdminClosesAVerdictByHand(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	for _, m := range c {
		m.stall()
	}
	c.do(post(testBatch("ams", 1, 0)), nil)
	c[0].announce(verdict.Verdict{ID: "v-1", State: verdict.Named, Symptom: verdict.Loss})
	as := func(role auth.Role, request client.Request) error {
		one := must(client.New(c.addrs(), must(secret.Issue(role, "ops"))))
		defer one.Close()
		return one.Call(t.Context(), request, nil)
	}
	const body = `{"note": "ticket <7>", "by": "kim"}`
	for _, role := range []auth.Role{auth.Reader, auth.Agent} {
		if err := as(role, closing("v-1", body)); codeOf(err) != api.Denied {
			t.Errorf("%s gets %v", role, err)
		}
	}
	for _, bad := range []string{"", `{"note": " "}`, `{"note": "a\nb"}`, `{"note": "` + strings.Repeat("a", 2000) + `"}`} {
		if err := c.insist(closing("v-1", bad), nil); codeOf(err) != api.Invalid {
			t.Errorf("%.20q gets %v", bad, err)
		}
	}
	if err := c.insist(closing("v-2", body), nil); codeOf(err) != api.NotFound {
		t.Errorf("an unknown id gets %v", err)
	}
	expect := func(open bool) {
		t.Helper()
		for i := range c {
			var answer verdict.Answer
			c[i:i+1].do(get(api.PathVerdicts), &answer)
			if v := answer.Verdicts[0]; v.Open() != open || !open && (v.Closed.By != "secret (kim)" || v.Closed.Note != "ticket <7>" || v.State == verdict.Cleared) {
				t.Errorf("node %d has %+v", i, v)
			}
		}
	}
	expect(true)
	c[:1].do(closing("v-1", body), nil)
	expect(false)
	c[1:].do(closing("v-1", body), nil) // A repeat is confirmed too.
	if changes := must(c[2].Read(t.Context())).Changes; len(changes) != 2 || changes[1].ReasonCode != verdict.ClosedByHand {
		t.Errorf("the history is %+v", changes)
	}
}

// Inference stands, so only the closings can move the watermark.
func TestAFollowerOfTheHistoryHearsOfEachCloseOnce(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c[0].stall()
	c.do(post(testBatch("ams", 1, 0)), nil)
	c[0].announce(verdict.Verdict{ID: "v-1", State: verdict.Named, Symptom: verdict.Loss})
	var before, next, last api.History
	after := func(h api.History) client.Request {
		return get(api.PathHistory + "?after=" + string(must(h.Watermark.MarshalText())))
	}
	c.do(get(api.PathHistory), &before)
	c.do(closing("v-1", `{"note": "over"}`), nil)
	if c.do(after(before), &next); len(next.Changes) != 1 || next.Changes[0].ReasonCode != verdict.ClosedByHand {
		t.Errorf("the follower gets %+v", next.Changes)
	}
	if c.do(after(next), &last); len(last.Changes) != 0 {
		t.Errorf("it then gets %+v", last.Changes)
	}
}
