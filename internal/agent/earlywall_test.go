package agent

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
)

// It rejects before it looks at the TTL, so it looks just like a shorter route to a host that answers only TCP.
func TestKnownAMuteFirewallThatNoTraceShowsPassesForAShorterRoute(t *testing.T) {
	t.Parallel()
	w := firewallWorld(t, 1, pingless, 0)
	a := w.start(0)
	w.rejectIn(a, "j2", rejecter{from: 20, early: true, mute: true})
	w.runUntil(60)
	sent, lost := a.tally(45, 60)
	if _, early := a.tally(0, 20); sent == 0 || early > 0 {
		t.Fatalf("%d probes at the end, and %d lost in the calm", sent, early)
	}
	var wrong error
	if lost < sent {
		wrong = fmt.Errorf("%d of %d rejected probes count as answered", sent-lost, sent)
	}
	knownbug.Shows(t, `\d+ of \d+ rejected probes count as answered`, wrong)
}
