package agent

import (
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestAFirewallsResetsOfPaddedSYNsAreNoAnswers(t *testing.T) {
	t.Parallel()
	for seed, router := range []string{"j1", "j2", "j3"} {
		for _, from := range []float64{0, 20} {
			w := firewallWorld(t, uint64(seed), 0, 0)
			a := w.start(0)
			pass := a.send
			w.rejectIn(a, router, rejecter{from: from})
			reject := a.send
			a.send = func(at clock.Time, b []byte) bool { return len(b) > 200 && reject(at, b) || pass(at, b) }
			w.runUntil(40)
			large, largeLost := a.tallyOf(from+3, 40, evidence.Large.Has)
			if sent, lost := a.tally(from+3, 40); largeLost < large || lost > largeLost || sent == large || (large == 0) != (from == 0) {
				t.Errorf("at %s from %v s: lost %d of %d large probes, and %d of all %d", router, from, largeLost, large, lost, sent)
			}
		}
	}
}
