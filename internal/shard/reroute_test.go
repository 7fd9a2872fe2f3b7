package shard

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// The flow moves in the middle of an outage of 8 s, and loses half from then on. The shard is restored every few seconds.
func TestFreshResultsFollowTheBacklogsTraceAfterARestore(t *testing.T) {
	for _, c := range []struct{ restated, backlog int }{{0, 39}, {17, 19}, {29, 34}} {
		a, reply := newAbsence(t), []time.Duration{time.Millisecond}
		old := a.first.Traces[0].Hops
		hops := slices.Clone(old)
		hops[1].Addr = netip.MustParseAddr("100.64.2.1")
		held, at := map[int]evidence.Batch{}, 0
		a.wait(45*time.Second, time.Second, func() {
			at++
			b := evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 10, RTTs: slices.Repeat(reply, 10-5*min(at/10, 1))}}}
			if at == 10 || at == c.restated {
				b.Traces = []evidence.Trace{{Time: a.now, Hops: hops, Reached: true}}
			}
			if at >= 6 && at < 14 {
				held[at] = b
			} else {
				a.send(uint64(at), b)
			}
			for seq := 6; seq < 14 && at == c.backlog; seq++ {
				a.send(uint64(seq), held[seq])
			}
			if at%3 == 0 {
				a.restore()
			}
		})
		moved := uint64(at - 9)
		if wrong := errors.Join(a.totals(old[1].Addr, 90, 0), a.totals(hops[1].Addr, 10*moved, 5*moved)); wrong != nil {
			t.Errorf("%+v: %v", c, wrong)
		}
	}
}

// The flow is on a detour for 6 s of an outage. Back on its first link it loses half, and restates its path before the backlog comes.
func TestALinkKeepsWhatItLostAfterADetourThatWasReportedLate(t *testing.T) {
	for _, late := range []int{40, 100, 400} {
		a, reply := newAbsence(t), []time.Duration{time.Millisecond}
		first := a.first.Traces[0].Hops
		detour := slices.Clone(first)
		detour[1].Addr = netip.MustParseAddr("100.64.2.1")
		traces, held, at := map[int][]evidence.Hop{10: detour, 16: first, late - 4: first}, map[int]evidence.Batch{}, 0
		a.wait(time.Duration(late)*time.Second, time.Second, func() {
			at++
			b := evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 10, RTTs: slices.Repeat(reply, 10-5*min(at/16, 1))}}}
			if hops := traces[at]; hops != nil {
				b.Traces = []evidence.Trace{{Time: a.now, Hops: hops, Reached: true}}
			}
			if at >= 6 && at < 16 {
				held[at] = b
			} else {
				a.send(uint64(at), b)
			}
		})
		a.restore()
		for seq := 6; seq < 16; seq++ {
			a.wait(time.Second, time.Second, func() { a.send(uint64(seq), held[seq]) })
		}
		if wrong := errors.Join(a.totals(detour[1].Addr, 60, 0), a.totals(first[1].Addr, uint64(10*(late-6)), uint64(5*(late-15)))); wrong != nil {
			t.Errorf("with the backlog at %d s: %v", late, wrong)
		}
	}
}
