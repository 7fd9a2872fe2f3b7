package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

func TestAFewOldTracesOfAMendedEgressPutNoOtherAstray(t *testing.T) {
	const gateway, providerA, providerB = 1, 2, 3
	with := func(byA, byB int) *egress {
		e := &egress{settled: 2}
		e.seen[0], e.seen[1] = map[topo.AddrID]int{gateway: byA + byB}, map[topo.AddrID]int{providerA: byA, providerB: byB}
		for range byA {
			e.flows, e.hops = append(e.flows, new(topo.Flow)), append(e.hops, firstHops{gateway, providerA})
		}
		for range byB {
			e.flows, e.hops = append(e.flows, &topo.Flow{Rerouted: true}), append(e.hops, firstHops{gateway, providerB})
		}
		return e
	}
	if a, b := with(50, 0), with(2, 48); a.strays(b) || b.strays(a) || !a.strays(with(50, 0)) {
		t.Errorf("a strays: %v, and b: %v", a.strays(b), b.strays(a))
	}
}

func TestAWayIsTheEgressesThatHadItFirst(t *testing.T) {
	const gateway, transit, own, flows = 1, 2, 3, 60
	// The first flows have always taken the transit, the next have been rerouted onto it, and the rest keep to a way of their own.
	with := func(always, rerouted int) *egress {
		e := &egress{settled: 2}
		e.seen[0], e.seen[1] = map[topo.AddrID]int{gateway: flows}, map[topo.AddrID]int{}
		for i := range flows {
			f, hop := &topo.Flow{Dest: topo.DestID(i % 12)}, topo.AddrID(transit)
			switch {
			case i >= always+rerouted:
				hop = own
			case i >= always:
				f.Rerouted, f.Since = true, clock.Time(time.Minute)
			}
			e.flows, e.hops = append(e.flows, f), append(e.hops, firstHops{gateway, hop})
			e.seen[1][hop]++
		}
		return e
	}
	sound := with(flows, 0)
	if idle := with(0, 1); sound.strays(idle) {
		t.Error("one flow of an uplink that has gone down puts the transit astray")
	}
	if exchange := with(40, 20); sound.strays(exchange) || !exchange.strays(sound) {
		t.Errorf("once an exchange has lost its routes, it strays: %v, and the transit: %v", exchange.strays(sound), sound.strays(exchange))
	}
}
