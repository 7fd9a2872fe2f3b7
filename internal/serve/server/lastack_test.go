package server

import (
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// Each request is dated 75 s before it arrives. If it follows an answer on its connection, it cannot have been on its way for that long.
func TestASteadyDelayIsNoClockOffset(t *testing.T) {
	const slow = 75 * time.Second
	c := startCluster(t, 1, Config{})
	request := func(seq uint64) client.Request {
		r := post(testBatch("ams", seq, slow))
		r.Header = func(h http.Header) { api.Sender{Clock: clock.Now().Add(-slow), Have: &plan.Versions{}}.SetHeaders(h) }
		return r
	}
	var seq uint64
	for ; seq < 12; time.Sleep(250 * time.Millisecond) {
		seq++
		c.do(request(seq), nil)
	}
	if c.settle().Stale == "" {
		t.Error("reads are fresh with no proof")
	}
	kept := must(client.New(c.addrs(), nil))
	defer kept.Close()
	eventually(t, "fresh reads", func() bool {
		seq++
		return kept.Call(t.Context(), request(seq), nil) == nil && seq%3 == 0 && c.settle().Stale == ""
	})
}
