package tally

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// An outage holds back a flow's evidence from one second up to another. Fresh evidence then goes first.
type outage struct {
	from, to int
	// moves has the branch that it takes from each second on. It is also traced at restated.
	moves    map[int]byte
	restated int
	// The backlog starts to come wait seconds after the outage, with pace seconds of it for each cut.
	wait, pace int
	// probes returns the counts of a second on a branch.
	probes func(at int, branch byte) (sent, lost uint32)
}

func uneven(at int, branch byte) (sent, lost uint32) {
	return uint32(10 + at*at%7), uint32(at * int(branch) % 5)
}

func steady(_ int, branch byte) (sent, lost uint32) { return 10, []uint32{1: 9, 2: 0, 3: 5}[branch] }

// run compares each branch's totals with what crossed it.
func (o outage) run() error {
	f, want := newFork(), map[byte]Link{}
	var backlog []func()
	on := byte(1)
	for at := 1; at < o.to+o.wait+o.to-o.from+20; at++ {
		next, moved := o.moves[at]
		if moved {
			on = next
		}
		branch := on
		sent, lost := o.probes(at, on)
		want[on] = Link{want[on].Sent + uint64(sent), want[on].Lost + uint64(lost)}
		send := func() {
			if moved || at == 1 || at == o.restated {
				f.trace(at, branch)
			}
			f.AddProbes(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: sent, RTTs: make([]time.Duration, sent-lost)}, second(at))
		}
		if at >= o.from && at < o.to {
			backlog = append(backlog, send)
		} else {
			send()
		}
		for n := 0; at >= o.to+o.wait && n < o.pace && len(backlog) > 0; n++ {
			backlog[0]()
			backlog = backlog[1:]
		}
		f.Cut(second(at))
	}
	for branch := range byte(4) {
		if got := f.into(branch); got != want[branch] {
			return fmt.Errorf("branch %d shows %v, not %v", branch, got, want[branch])
		}
	}
	return nil
}

func TestLinksCountAnOutageWithARerouteOnTheRightPaths(t *testing.T) {
	// Every second of a stretch gets its turn.
	for from := 20; from < 20+Stretch; from++ {
		for _, to := range []int{from + 3, from + 8, from + 40} {
			for _, moves := range []map[int]byte{{(from + to) / 2: 2}, {from: 2, to - 1: 3}, {from: 2, to - 1: 1}} {
				outage{from: from, to: to, moves: moves}.endEveryWay(t)
			}
		}
	}
}

func (o outage) endEveryWay(t *testing.T) {
	length := o.to - o.from
	for _, o.wait = range []int{0, 2, 8, 15, 25, 60} {
		for _, o.restated = range []int{0, o.to, o.to + 3, o.to + 15} {
			for _, o.pace = range []int{1, 100} {
				o.probes = steady
				// Any counts are exact while single seconds are kept, or if the outage leaves the stretch to one side of the trace.
				if length+o.wait < Slices-2 && o.pace > 1 || length > 2*Stretch && len(o.moves) == 1 {
					o.probes = uneven
				}
				if err := o.run(); err != nil {
					t.Fatalf("%+v: %v", o, err)
				}
			}
		}
	}
}

func TestAStretchAroundALateTraceIsDividedExactly(t *testing.T) {
	if err := (outage{from: 27, to: 30, moves: map[int]byte{28: 2}, wait: 25, pace: 100, probes: uneven}).run(); err != nil {
		t.Error(err)
	}
}

func TestAFlowKeepsFewShares(t *testing.T) {
	f := newFork()
	f.trace(1, 1)
	f.trace(1000, 2)
	for at := 2; at < 1000; at++ {
		f.probe(at, 10)
	}
	f.Cut(second(1000))
	if n := len(f.Pasts[f.flow].Stints[0].Paid); n != mostShares || f.into(1).Sent != 9980 {
		t.Errorf("it keeps %d shares, and the link shows %v", n, f.into(1))
	}
}
