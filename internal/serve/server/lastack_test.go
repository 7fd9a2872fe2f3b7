package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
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

// The sender's clock is right, and it keeps its connection. Each request takes 75 s, and each answer none.
func TestRequestsThatAreAllLateOnAKeptConnectionAreNotDatedLater(t *testing.T) {
	s, now := state.New(), clock.Now()
	request := httptest.NewRequestWithContext(withLastAck(t.Context()), http.MethodPost, api.PathBatches, nil)
	for seq := range uint64(30) {
		b, from := testBatch("ams", seq+1, 0), api.Sender{Clock: now, Have: &plan.Versions{}}
		b.Probes[0].Time, now = now, now.Add(75*time.Second)
		boundByLastAck(request, &from, now)
		if out := s.Apply(state.BatchEntry(1, state.NewReceipt(b, from, now), evidence.Append(nil, b))); !out.Took || out.Work.Offset > 0 {
			t.Fatalf("batch %d was dated %v later: %v", seq+1, out.Work.Offset, out.Err)
		}
	}
}
