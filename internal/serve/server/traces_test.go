package server

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func posting(path, body string) client.Request {
	return client.Request{Method: http.MethodPost, Path: path, Body: []byte(body), Timeout: time.Minute}
}

// The admin, the agent's batches and its result each go to another node.
func TestATraceFindsItsAgentAndItsWayBackThroughAnyNodes(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	call := func(role auth.Role, name string, node int, request client.Request, out any) error {
		one := must(client.New(c[node:node+1].addrs(), must(secret.Issue(role, name))))
		defer one.Close()
		return one.Call(t.Context(), request, out)
	}
	c.do(putForbidden("198.19.9.9\n"), nil)
	for body, want := range map[string]api.Code{
		`{`: api.Invalid, `{"site": "ams"}`: api.Invalid, `{"site": "ams", "target": "198.19.0.1", "timeout_s": 1e30}`: api.Invalid,
		`{"site": "x", "target": "198.19.0.1"}`: api.NotFound, `{"site": "ams", "target": "198.19.9.0/24"}`: api.Denied,
	} {
		c.do(post(testBatch("ams", uint64(1000+len(body)), 0)), nil)
		if err := c[:1].insist(posting(api.PathTraces, body), nil); codeOf(err) != want {
			t.Errorf("%s gets %v", body, err)
		}
	}
	asking := posting(api.PathTraces, `{"site": "ams", "target": "198.19.0.1"}`)
	for _, role := range []auth.Role{auth.Reader, auth.Agent} {
		if err := call(role, "ams", 0, asking, nil); codeOf(err) != api.Denied {
			t.Errorf("a %s gets %v", role, err)
		}
	}

	var got api.Trace
	var order api.TraceOrder
	done, seq := make(chan error, 1), uint64(0)
	go func() { done <- call(auth.Admin, "on-call", 0, asking, &got) }()
	eventually(t, "the order", func() bool {
		seq++
		batch := post(testBatch("ams", seq, 0))
		batch.Answered = func(h http.Header) { _ = json.Unmarshal([]byte(h.Get(api.HeaderTrace)), &order) }
		return call(auth.Agent, "ams", 1, batch, nil) == nil && order.ID != ""
	})
	if err := call(auth.Admin, "other", 1, asking, nil); codeOf(err) != api.Throttled {
		t.Errorf("a second trace gets %v", err)
	}
	result := func(agent, picture string) error {
		return call(auth.Agent, agent, 2, posting(api.PathTraceResults+order.ID, `{"agent": "ams", "picture": "`+picture+`"}`), nil)
	}
	eventually(t, "another agent's result to be refused", func() bool { return codeOf(result("fra", "x")) == api.Denied })
	if bad, good := result("ams", `\u001b`), result("ams", "hops"); codeOf(bad) != api.Invalid || good != nil {
		t.Fatalf("the results get %v and %v", bad, good)
	}
	if err := <-done; err != nil || got.Picture != "hops" || order.Target.String() != "198.19.0.1/32" {
		t.Errorf("%+v gave %+v, %v", order, got, err)
	}
	for _, m := range c {
		eventually(t, "the order to be dropped", func() bool { return m.traces.find(func(*heldTrace) bool { return true }) == nil })
	}
}

func TestAnAgentsCredentialSpeaksOnlyForItsOwnEgresses(t *testing.T) {
	caller := auth.Principal{Role: auth.Agent, Name: "ams-1"}
	if speaksFor(caller, "ams-1 via b") != nil || speaksFor(caller, "ams-2 via b") == nil || speaksFor(caller, "b via ams-1") == nil {
		t.Error("it does not")
	}
}
