package agent

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestKnownAFirewallThatNoTraceMeetsIsBelievedAtTheTargetsDistance(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, router        string
		shorter, leastBytes int
	}{{"the last router", "j3", 1, 0}, {"only padded SYNs", "j2", 3, 200}} {
		t.Run(c.name, func(t *testing.T) {
			w := firewallWorld(t, 1, 0, c.shorter)
			a := w.start(0)
			pass := a.send
			w.rejectIn(a, c.router, rejecter{from: 20})
			reject := a.send
			a.send = func(at clock.Time, b []byte) bool { return len(b) > c.leastBytes && reject(at, b) || pass(at, b) }
			w.runUntil(60)
			sent, lost := a.tallyOf(45, 60, evidence.Large.Has)
			if _, early := a.tally(0, 20); sent == 0 || early > 0 {
				t.Fatalf("%d large probes at the end, and %d lost in the calm", sent, early)
			}
			var wrong error
			if lost < sent {
				wrong = fmt.Errorf("%d of %d rejected probes count as answered", sent-lost, sent)
			}
			knownbug.Shows(t, `\d+ of \d+ rejected probes count as answered`, wrong)
		})
	}
}
