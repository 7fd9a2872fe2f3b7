package agent

import (
	"testing"

	"hopscope/internal/model/plan"
)

// A target that drops probes is first traced behind holes that are not there, and a retrace finds it nearer.
// That is no reroute, so flows to other targets must keep the hops whose routers have no reply to spare.
func TestATargetThatSeemsToComeNearerPutsNoHopInDoubt(t *testing.T) {
	for seed := range uint64(8) {
		sc := small(seed)
		sc.Prefixes[0].Loss = 0.7
		w, a := watch(t, sc, 10)
		var leases []plan.Lease
		for _, ref := range a.refs() {
			hops := a.paths[ref].Hops
			leases = append(leases, plan.Lease{Addr: hops[1].Addr, Rate: 0.001}, plan.Lease{Addr: hops[2].Addr, Rate: 0.001})
		}
		w.note(a, leases)
		for round := range 3 {
			focus := &plan.Focus{Version: uint64(1 + round)}
			for _, ref := range a.refs() {
				focus.Orders = append(focus.Orders, plan.Order{Flow: ref, Retrace: second(float64(round))})
			}
			a.Apply(w.now, plan.Update{Focus: focus})
			w.runUntil(float64(15 + 5*round))
		}
		for _, ref := range a.refs() {
			hops, lossy := a.paths[ref].Hops, a.defs[ref].Dst == sc.Prefixes[0].Target
			if !lossy && (!hops[1].Addr.IsValid() || !hops[2].Addr.IsValid()) {
				t.Fatalf("seed %d: the path of flow %d became %+v", seed, ref, hops)
			}
		}
	}
}
