package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestProbesLongBeforeTheirTraceFollowIt(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(20, 400)
	f.probe(310, 200)
	f.probe(590, 200)
	f.Cut(second(600))
	f.trace(300, 2)
	f.Cut(second(601))
	if a, b := f.into(1), f.into(2); a != b {
		t.Errorf("two branches that carried as much show %v and %v", a, b)
	}
}

func TestProbesInTheSecondOfALateTraceFollowIt(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(11, 100)
	f.Cut(second(12))
	f.AddProbes(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: 100, RTTs: make([]time.Duration, 90)}, second(12).Add(700*time.Millisecond))
	f.Cut(second(13))
	f.trace(12, 2)
	f.Cut(second(14))
	if a, b := f.into(1), f.into(2); a != b {
		t.Errorf("two branches that carried as much show %v and %v", a, b)
	}
}

func TestInOrderOnlyASecondThatATraceDividesIsUnplaced(t *testing.T) {
	for _, c := range []struct {
		probesMs         []int
		old, new, unsure uint64
	}{{[]int{11_900, 12_400}, 20, 0, 0}, {[]int{11_900, 13_100}, 10, 10, 0}, {[]int{11_900, 12_400, 12_700, 13_100}, 10, 10, 20}} {
		f := newFork()
		f.trace(10, 1)
		for _, ms := range c.probesMs {
			f.AddOrdered(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: 10, RTTs: make([]time.Duration, 9)}, start.Add(time.Duration(ms)*time.Millisecond), InOrder)
		}
		f.Cut(second(14))
		f.trace(12, 2)
		f.Queue.Traces[0].At = second(12).Add(500 * time.Millisecond)
		if f.Cut(second(15)); f.into(1).Sent != c.old || f.into(2).Sent != c.new || f.Unplaced != c.unsure {
			t.Errorf("%v: the branches show %v and %v, and %d are unplaced", c.probesMs, f.into(1), f.into(2), f.Unplaced)
		}
	}
}

// Whatever the order, no branch shows more than crossed it, and what the branches lack is counted as unplaced.
func TestEveryProbeIsOnItsPathOrUnplaced(t *testing.T) {
	exact := 0
	const seeds = 1000
	for seed := range uint64(seeds) {
		random, f, want := rand.New(rand.NewPCG(seed, 1)), newFork(), map[byte]Link{}
		length := 20 + random.IntN(400)
		moves := map[int]bool{1: true, 1 + random.IntN(length): true, 1 + random.IntN(length): true, 1 + random.IntN(length): true}
		var chunks [][]func()
		var on byte
		for at := 1; at <= length; at++ {
			if at == 1 || random.IntN(length) < 6 {
				chunks = append(chunks, nil)
			}
			if moves[at] {
				on = 1 + (on+byte(random.IntN(2)))%3
			}
			branch, sent := on, uint32(10+random.IntN(30))
			want[on] = Link{want[on].Sent + uint64(sent), want[on].Lost + uint64(sent/10)}
			chunks[len(chunks)-1] = append(chunks[len(chunks)-1], func() {
				if moves[at] {
					f.trace(at, branch)
				}
				f.probe(at, sent)
			})
		}
		random.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
		for _, send := range slices.Concat(chunks...) {
			if send(); random.IntN(8) == 0 {
				f.Cut(second(1000))
			}
		}
		f.Cut(second(1000))
		var short uint64
		for n := range byte(4) {
			got := f.into(n)
			if short += want[n].Sent - got.Sent; got.Sent > want[n].Sent || got.Lost > want[n].Lost {
				t.Fatalf("seed %d: branch %d shows %v, but had %v", seed, n, got, want[n])
			}
		}
		if short != f.Unplaced || f.Probes != want[1].Sent+want[2].Sent+want[3].Sent {
			t.Fatalf("seed %d: the branches lack %d probes, and %d of %d are unplaced", seed, short, f.Unplaced, f.Probes)
		}
		if short == 0 {
			exact++
		}
	}
	t.Logf("%d of %d are exact", exact, seeds)
}

func TestASnapshotsPastsOutlastLateEvidence(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(20, 400)
	f.probe(200, 400)
	f.trace(300, 2)
	f.Cut(second(301))
	saved := f.Saved()
	snapshot := saved.Clone()
	want := fmt.Sprint(snapshot.Pasts)
	f.trace(100, 3)
	f.probe(30, 100)
	f.Cut(second(302))
	if got := fmt.Sprint(snapshot.Pasts); got != want || got == fmt.Sprint(f.Pasts) {
		t.Errorf("the snapshot had %v, and now has %v; the tally has %v", want, got, f.Pasts)
	}
}
