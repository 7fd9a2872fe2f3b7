package shard

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/series"
	"hopscope/internal/shard/topo"
)

func TestFlowsThatBeginDuringADelayDoNotDiluteIt(t *testing.T) {
	s := newSumming(t)
	probe := func(seconds int, rttMs ...time.Duration) {
		for range seconds {
			var b evidence.Batch
			for ref, ms := range rttMs {
				b.Probes = append(b.Probes, evidence.Probes{Flow: evidence.Ref(ref), Time: s.now, Sent: 5, RTTs: slices.Repeat([]time.Duration{ms * time.Millisecond}, 5)})
			}
			s.send("a", b)
			for id := range topo.FlowID(len(s.tally.Flows)) {
				s.tally.Flows[id].Followed = true
			}
			s.wait(1)
		}
	}
	s.send("a", s.trace(0, "1.1 2.1 9.1"))
	probe(20, 10)
	probe(10, 40)
	s.send("a", s.trace(1, "1.1 2.1 9.1"))
	s.send("a", s.trace(2, "1.1 3.1 9.1"))
	probe(20, 40, 41, 12)
	slot := series.SlotOf(s.now, false)
	probe(30, 40, 41, 12)
	for far, want := range map[string]int64{"2.0.0.1": 30, "3.0.0.1": 0} {
		c := s.cells[series.LinkKey(netip.MustParseAddr("1.0.0.1"), netip.MustParseAddr(far))][slot]
		if c.Timed() == 0 || (c.Added/int64(c.Timed())+500)/1000 != want {
			t.Errorf("the link into %s has %+v, and should add %d ms", far, c, want)
		}
	}
}
