package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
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

// Traffic may have been moved to the egress, so a flood of orders about one target must not blind it to the others.
func TestAnEgressKeepsWatchWhileOrdersAskForAllOfItsRate(t *testing.T) {
	t.Parallel()
	const rate, targets = 80, 8
	w := newWorld(t, chain(1, targets, 2))
	cfg := w.config(0)
	cfg.Name, cfg.Rate = evidence.Vantage(cfg.Name, "b"), rate
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(30)
	ordered := a.refs()[0]
	w.order(a, plan.Order{Flow: ordered, Rate: rate}, plan.Order{Flow: ordered, TTL: 2, Rate: rate})
	w.runUntil(39)
	steady, reached := 0, map[netip.Addr]bool{}
	for _, p := range a.records {
		if p.Flow != ordered && p.TTL == 0 && p.Time >= second(31) && p.Time < second(38) {
			steady += int(p.Sent)
			reached[a.defs[p.Flow].Dst] = true
		}
	}
	if steady < 7*rate/5 || len(reached) < targets {
		t.Errorf("in 7 s it sent %d steady probes, to %d of %d targets", steady, len(reached), targets)
	}
}
