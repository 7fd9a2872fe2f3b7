//go:build long

package engine_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// borrower stands in for the solver, and borrows other flows every 12 s.
type borrower struct {
	random  *rand.Rand
	keys    []seam.Key
	borrows []seam.Borrow
	ordered clock.Time
	able    seam.Borrowers

	sent, lost uint32
	ends       [seam.AgentGone + 1]int
	firsts     map[seam.BorrowID]time.Duration
}

func (*borrower) Snapshot() func(io.Writer) error { return nil }
func (*borrower) Restore(io.Reader) error         { return nil }

func (b *borrower) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	for _, n := range cut.Borrowed {
		for _, c := range n.Counts {
			if b.sent, b.lost = b.sent+c.Sent, b.lost+c.Lost; b.firsts[n.ID] == 0 {
				b.firsts[n.ID] = cut.Now.Sub(b.ordered)
			}
		}
		b.ends[n.Ended]++
	}
	if age := cut.Now.Sub(lab.VirtualStart); age >= 36*time.Second && age < time.Minute && age%(12*time.Second) == 0 {
		b.borrows, b.ordered, b.able = nil, cut.Now, cut.Borrowers
		for range 32 {
			b.borrows = append(b.borrows, seam.Borrow{ID: seam.BorrowID(b.random.Uint64()), Key: b.keys[b.random.IntN(len(b.keys))], Rate: 40, Retrace: 1})
		}
	}
	return nil, seam.Orders{Borrows: b.borrows}
}

func TestBorrowedFlowsLoseNothingOnLosslessNetworksWithAllQuirks(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			quirks := gen.Realistic
			quirks.Borrow = 0.5
			net, err := quirks.New("internet", "small", 34000+seed)
			if err != nil {
				t.Fatal(err)
			}
			sc := lossless(net.Scenario)
			b := &borrower{random: rand.New(rand.NewPCG(seed, 0)), firsts: map[seam.BorrowID]time.Duration{}}
			note := func(batch *evidence.Batch) error {
				for _, def := range batch.Flows {
					if def.Flow.Proto != evidence.UDP {
						b.keys = append(b.keys, seam.Key{Agent: def.Agent, Tuple: def.Flow})
					}
				}
				return nil
			}
			if _, err := (lab.Virtual{Scenario: sc, Cores: 1, Tap: note, Solver: func() engine.Solver { return b }}).Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			var wait time.Duration
			for _, first := range b.firsts {
				wait += first / time.Duration(len(b.firsts))
			}
			t.Logf("%d of 64 borrows gave counts, after %v; lost %d of %d; ends by reason %v", len(b.firsts), wait, b.lost, b.sent, b.ends[1:])
			if b.lost > 0 || len(b.firsts) < 32 {
				t.Error("want counts from most, and no loss")
			}
			b.checkSelfTests(t, sc)
		})
	}
}

func lossless(sc *scenario.Scenario) *scenario.Scenario {
	sc.DurationS, sc.Events = 60, nil
	for i := range sc.Links {
		sc.Links[i].Loss, sc.Links[i].PolicePPS = 0, 0
	}
	for i := range sc.Prefixes {
		sc.Prefixes[i].Loss, sc.Prefixes[i].ReplyRate = 0, 0
	}
	return sc
}

func (b *borrower) checkSelfTests(t *testing.T, sc *scenario.Scenario) {
	for _, site := range sc.Sites {
		filtered := slices.ContainsFunc(sc.Links, func(l scenario.Link) bool { return l.ChecksSource && (l.A == site.Router || l.B == site.Router) })
		sends, listens := slices.Contains(b.able.Senders[0], site.ID), slices.Contains(b.able.Listeners[0], site.ID)
		if !filtered && sends != site.BorrowSources || listens == site.NAT.IsValid() {
			t.Errorf("%s sends: %v, listens: %v; it is %+v", site.ID, sends, listens, site)
		}
	}
}
