package agent

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAnEgressDoesNotFallThroughToTheMainRoute(t *testing.T) {
	t.Parallel()
	for main := range 2 {
		uplink := 0
		w, a, cfg := twoUplinks(t, func() int { return uplink })
		a.cfg.MainSource = func(netip.Addr) netip.Addr { return cfg.Addrs[main] }
		w.runUntil(20)
		uplink = 1
		w.runUntil(40)
		// If it began on the main route's address, its own route has now come up.
		want := cfg.Addrs[1-main]
		if len(a.flows.list) == 0 || slices.ContainsFunc(a.flows.list, func(f *flow) bool { return f.key.Src != want }) {
			t.Errorf("not all of its %d flows are from %v", len(a.flows.list), want)
		}
	}
}
