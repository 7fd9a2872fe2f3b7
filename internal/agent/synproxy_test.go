package agent

import (
	"testing"

	"hopscope/internal/lab/scenario"
)

// From the agent, a proxy on the last router is a host whose answers come from one hop nearer.
func TestAnswersThatMayBeASYNProxysCountOnlyBesideLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sc, _, _, _ := line(seed)
		for n := range sc.Prefixes {
			sc.Prefixes[n].Answers = scenario.Listen
		}
		sc.Events = []scenario.Event{{AtS: 80, UntilS: 110, Kind: scenario.LinkLoss, Link: "j0-b0.0", From: "j0", Loss: 0.2}}
		w := newWorld(t, sc)
		a := w.start(0)
		w.runUntil(30)
		w.shortenWaysBack(1)
		w.runUntil(170)
		if sent, _ := a.tally(60, 80); sent > 0 || len(a.Caveats()) != 1 {
			t.Errorf("seed %d: %d probes count, and it says %q", seed, sent, a.Caveats())
		}
		if sent, lost := a.tally(85, 110); sent < 500 || lost*10 < sent || lost*10 > 3*sent {
			t.Errorf("seed %d: %d of %d are lost in a fault of 20%%", seed, lost, sent)
		}
		w.shortenWaysBack(0)
		w.runUntil(200)
		if sent, lost := a.tally(185, 195); sent < 400 || lost > 0 || len(a.Caveats()) > 0 {
			t.Errorf("seed %d: with no proxy %d of %d are lost, and it says %q", seed, lost, sent, a.Caveats())
		}
	}
}

func TestAHostOnPort443StaysWatchedIfNoProxyExplainsItsDistance(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after [2]int }{
		"always as near as its router":    {[2]int{1, 0}, [2]int{1, 0}},
		"nearer, and so is its router":    {[2]int{0, 1}, [2]int{0, 0}},
		"now nearer than its last router": {[2]int{0, 0}, [2]int{2, 0}},
	} {
		w := firewallWorld(t, 1, scenario.Listen, 0)
		a := w.start(0)
		w.changeWaysBack(c.before[0], c.before[1])
		w.runUntil(30)
		w.changeWaysBack(c.after[0], c.after[1])
		w.runUntil(80)
		if sent, lost := a.tally(65, 75); sent < 400 || lost > 0 || len(a.Caveats()) > 0 {
			t.Errorf("%s: %d of %d are lost, and it says %q", name, lost, sent, a.Caveats())
		}
	}
}
