package shard

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestManySumsAreCheckedSeldomAndAllCount(t *testing.T) {
	const sums = 4 * sumsPerSecond
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	var crowd evidence.Batch
	for i := range maxOrphans + sums {
		crowd.Probes = append(crowd.Probes, evidence.Probes{Flow: evidence.Ref(2 + i), Time: a.now, Sent: 1})
	}
	crowd.Probes = append(crowd.Probes, evidence.Probes{Flow: 1, Time: a.now, Sent: 3, RTTs: slices.Repeat(reply, 2)})
	a.send(2, crowd)
	checks := 0
	a.wait(8*time.Second, time.Second/4, func() {
		if a.sumsAreDue(a.now) {
			checks++
		}
	})
	if checks*sums > 8*sumsPerSecond {
		t.Errorf("%d sums were checked %d times in 8 s", sums, checks)
	}
	def, hops := a.first.Flows[0], a.first.Traces[0].Hops
	def.Ref, def.Flow.SrcPort = 1, 61001
	a.send(1, evidence.Batch{Flows: []evidence.FlowDef{def}, Traces: []evidence.Trace{{Flow: 1, Time: boundsEpoch, Hops: hops, Reached: true}}})
	a.wait(sums/sumsPerSecond*time.Second, time.Second/4, func() {})
	if wrong := a.totals(hops[1].Addr, 3, 1); wrong != nil {
		t.Error(wrong)
	}
}
