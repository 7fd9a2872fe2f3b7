package tally

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestADetourInABacklogEndsAtTheFirstTraceAfterIt(t *testing.T) {
	for from := 20; from < 20+Stretch; from++ {
		for _, to := range []int{from + 3, from + 8, from + 40} {
			for _, back := range []int{to, to + 2} {
				// The backlog comes only after the flow has returned.
				o := outage{from: from, to: to, moves: map[int]byte{from + 1: 2, back: 1}, probes: uneven}
				for _, o.restated = range []int{0, back + 1, back + 5} {
					for _, o.pace = range []int{1, 100} {
						o.wait = 8
						if err := o.run(); err != nil {
							t.Fatalf("%+v: %v", o, err)
						}
					}
				}
			}
		}
	}
}

// blind is a trace in which the branch's hop does not answer.
func (f fork) blind(at int) {
	hops := []evidence.Hop{{TTL: 1, Addr: branch(100)}, {TTL: 2}, {TTL: 3, Addr: branch(200)}, {TTL: 4, Addr: netip.MustParseAddr("10.0.0.1")}}
	f.AddTrace(f.flow, &evidence.Trace{Hops: hops, Reached: true}, second(at))
}

func TestADetourOutlastsATraceThatMissesItsHop(t *testing.T) {
	f := newFork()
	f.trace(1, 1)
	f.blind(20)
	f.trace(30, 1)
	f.trace(40, 1)
	f.Cut(second(50))
	f.trace(10, 2)
	for at := 5; at < 50; at += 10 {
		f.probe(at, 10)
	}
	if f.Cut(second(51)); f.into(1).Sent != 30 || f.into(2).Sent != 20 {
		t.Errorf("the branches show %v and %v", f.into(1), f.into(2))
	}
}

func TestTracesInAnyOrderGiveTheSameTotals(t *testing.T) {
	const traces = 7
	for seed := range uint64(2000) {
		random, f, want := rand.New(rand.NewPCG(seed, 0)), newFork(), map[byte]uint64{}
		// A flow that moves more than three times is taken for one that is balanced per packet.
		var on [traces]byte
		for _, from := range []int{0, random.IntN(traces), random.IntN(traces), random.IntN(traces)} {
			copy(on[from:], slices.Repeat([]byte{byte(1 + random.IntN(3))}, traces))
		}
		order := random.Perm(traces)
		for _, i := range order {
			f.trace(10*i+1, on[i])
			f.Cut(second(100))
		}
		for i, n := range on {
			f.probe(10*i+5, 10<<i)
			want[n] += 10 << i
		}
		f.Cut(second(101))
		for n := range byte(4) {
			if got := f.into(n).Sent; got != want[n] {
				t.Fatalf("branches %v in the order %v: %d shows %d, not %d", on, order, n, got, want[n])
			}
		}
	}
}

func TestAFlowKeepsFewSightingsAndTheOneAfterAnOutage(t *testing.T) {
	f := newFork()
	for at := 1; at < 200; at++ {
		if at < 100 || at >= 110 {
			f.trace(at, 1)
			f.probe(at, 10)
		}
		f.Cut(second(at))
	}
	f.trace(100, 2)
	f.probe(105, 70)
	f.Cut(second(200))
	if got := fmt.Sprint(f.into(1).Sent, f.into(2).Sent, len(f.Sighted[f.flow].List)); got != fmt.Sprint(1890, 70, mostSightings) {
		t.Errorf("the branches' probes and the sightings are %s", got)
	}
	for at := second(200); at < second(400); at = at.Add(10 * time.Second) {
		f.Cut(at)
	}
	if len(f.Sighted) > 0 {
		t.Errorf("%v are still kept", f.Sighted)
	}
}
