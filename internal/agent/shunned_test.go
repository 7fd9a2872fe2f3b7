package agent

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/plan"
)

// The cluster is not told an agent's own list, so it cannot tell the peer to stop.
func TestKnownAPeersOwnForbiddenListPassesForLoss(t *testing.T) {
	w, sender, reflector := pair(t)
	w.runUntil(10)
	reflector.cfg.Forbidden = []netip.Prefix{netip.PrefixFrom(sender.cfg.Addrs[0], 32)}
	next := reflector.orders.assignment
	next.Version++
	reflector.Apply(w.now, plan.Update{Assignment: &next})
	w.runUntil(25)
	var wrong error
	if sent, lost := sender.tally(0, 25); lost > 0 {
		wrong = fmt.Errorf("%d of %d probes are reported lost", lost, sent)
	}
	knownbug.Shows(t, wrong)
}
