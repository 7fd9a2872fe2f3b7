package server

import (
	"net/http"
	"net/http/httptrace"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/plan"
)

func TestOneConnectionTakesBatchesAndReadsInTurn(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.settle()
	agent := must(client.New(c.addrs(), nil))
	defer agent.Close()
	dials := 0
	agent.Intercept(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			trace := &httptrace.ClientTrace{ConnectStart: func(string, string) { dials++ }}
			return next.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
		})
	})
	for seq := range uint64(9) {
		var ack api.Ack
		request := post(testBatch("ams", 1+seq, 0))
		request.Header = api.Sender{Clock: 1e18, NotBefore: 1e18, Have: new(plan.Versions), Backlog: true, Version: "1"}.SetHeaders
		if err := agent.Call(t.Context(), request, &ack); err != nil || ack.Duplicate {
			t.Fatalf("batch %d: %+v, %v", seq, ack, err)
		}
		if seq%3 == 2 {
			must(0, agent.Call(t.Context(), get(api.PathStatus), nil))
		}
	}
	if dials != 1 {
		t.Errorf("%d connections were made", dials)
	}
}

// A header that the lane does not know would send every batch the slow way, and no other test would see it.
func TestTheLaneKnowsEveryHeaderOfAnAgents(t *testing.T) {
	header := http.Header{}
	api.Sender{Clock: 1, NotBefore: 1, Have: new(plan.Versions), Backlog: true, Version: "1"}.SetHeaders(header)
	for _, name := range batchForm.Headers {
		delete(header, name)
	}
	if len(header) > 0 {
		t.Errorf("it lacks %v", header)
	}
}
