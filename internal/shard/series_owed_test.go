package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/series"
)

func TestAfterAnOutageEveryCutTouchesItsTimeUntilTheSumsAreOut(t *testing.T) {
	s := newSumming(t)
	first := s.trace(0, "1.1 2.1 9.1")
	for ref := 1; ref < 9000; ref++ {
		first.Flows = append(first.Flows, summedFlow(ref, summedTarget))
	}
	s.send("a", first)
	s.wait(100)
	s.send("a", evidence.Batch{Probes: []evidence.Probes{{Time: s.now, Sent: 1, RTTs: []time.Duration{time.Millisecond}}}})
	s.wait(10)
	stopped := s.now
	s.now = s.now.Add(160 * time.Second)
	for cuts, out := 0, false; !out; cuts++ {
		s.now = s.now.Add(time.Second)
		_, block := s.CutSeries(s.now)
		touched := false
		err := series.ReadBlocks(block, func(slot series.Slot, row series.Row) {
			touched, out = touched || slot.Start() <= stopped, out || row.Sent > 0
		})
		if err != nil || !touched || cuts > 80 {
			t.Fatalf("cut %d has touched the time: %v, %v", cuts, touched, err)
		}
	}
	s.wait(100)
	if _, block := s.CutSeries(s.now.Add(time.Second)); len(block) > 0 {
		t.Error("it still says that it owes")
	}
}
