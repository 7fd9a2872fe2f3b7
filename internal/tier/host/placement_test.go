package host

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

func TestANodeThatCannotWriteGetsNoShards(t *testing.T) {
	w, b := newWatch(), &tier.Book{Nodes: map[string]tier.Presence{}}
	status := &ledger.Status{}
	status.Members = []ledger.Member{{Addr: "roomy", Reachable: true}, {Addr: "short", Reachable: true, ShortOfDisk: true}, {Addr: "full", Reachable: true, ShortOfDisk: true}}
	var up []tier.Node
	for beat := range int64(3) {
		b.Nodes["short"] = tier.Presence{Beat: beat}
		for addr, since := range w.still {
			w.still[addr] = since.Add(-muteAfter * 2 / 3)
		}
		up = w.up(b, status, 0)
	}
	if len(up) != 3 || up[0].Shunned || up[1].Shunned || !up[2].Shunned {
		t.Errorf("got %+v", up)
	}
}

// The first two hosts say that they are ready, and are wedged.
func TestRescuesLetACopyThatLoadsSlowlyFinish(t *testing.T) {
	for nodes := 3; nodes <= 7; nodes++ {
		for _, loading := range []time.Duration{20 * time.Second, 50 * time.Second, 3 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				w, b, began := newWatch(), &tier.Book{Nodes: map[string]tier.Presence{}}, map[tier.Host]time.Time{}
				var up []tier.Node
				for i := range nodes {
					up = append(up, tier.Node{Addr: fmt.Sprint(i), Voter: true})
				}
				line := &b.Shards[0]
				line.Hosts = []tier.Host{{Addr: "0"}, {Addr: "1"}}
				b.Nodes["0"], b.Nodes["1"] = tier.Presence{Ready: 1}, tier.Presence{Ready: 1}
				for start := time.Now(); time.Since(start) < time.Minute+4*loading; time.Sleep(time.Second) {
					if p := b.Place(up, w.stalls(b, 1), clock.Now(), false); p != nil && p.Hosts[0] != nil {
						b.Version, line.Hosts = b.Version+1, p.Hosts[0]
					}
					for _, h := range line.Hosts {
						switch h = (tier.Host{Addr: h.Addr, Since: h.Since}); {
						case h.Since == 0:
						case began[h].IsZero():
							began[h], line.Moves = time.Now(), line.Moves+1
						case time.Since(began[h]) >= loading:
							return
						}
					}
				}
				t.Errorf("with %d nodes, no copy had %v to load, in %d moves", nodes, loading, line.Moves)
			})
		}
	}
}

func TestANodeThatIsOnlyBusyIsNotShunned(t *testing.T) {
	for _, strained := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := &tier.Book{Nodes: map[string]tier.Presence{"quick": {Ready: 1}, "slow": {Fitness: tier.Fitness{Strained: strained}}}}
			b.Shards[0].Hosts = []tier.Host{{Addr: "quick"}, {Addr: "slow"}}
			w, status := newWatch(), &ledger.Status{}
			status.Members = []ledger.Member{{Addr: "quick", Reachable: true}, {Addr: "slow", Reachable: true}}
			w.up(b, status, 0)
			time.Sleep(2 * readyWithin)
			if up := w.up(b, status, 0); up[1].Shunned == strained {
				t.Errorf("strained is %v, and shunned %v", strained, up[1].Shunned)
			}
		})
	}
}

func TestLooksGoFirstToTheCopyThatDoesNotSpeak(t *testing.T) {
	h := &Host{self: "a", book: &tier.Book{Nodes: map[string]tier.Presence{"a": {Ready: 1}, "b": {Ready: 1}}}}
	line := &h.book.Shards[0]
	line.Hosts = []tier.Host{{Addr: "a"}, {Addr: "b"}, {Addr: "loading"}}
	for speaker, want := range map[string]string{"a": "[b a loading]", "b": "[a b loading]"} {
		line.Author = tier.AuthorOf(speaker)
		if got := fmt.Sprint(h.lookOrder(0)); got != want {
			t.Errorf("while %s speaks, the order is %s", speaker, got)
		}
	}
}

func TestABusySolverIsNotRescuedFromOneLongStep(t *testing.T) {
	h := &Host{book: new(tier.Book)}
	for _, id := range tier.All() {
		h.book.Shards[id].Cores = 0.5
		h.silences[id].since = time.Now().Add(-10 * time.Second)
	}
	if stuck := h.stuck(); stuck.Has(tier.Solver) || !stuck.Has(0) {
		t.Errorf("after 10 s, %b are stuck", stuck)
	}
}
