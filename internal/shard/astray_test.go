package shard

import (
	"testing"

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
