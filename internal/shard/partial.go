package shard

import (
	"slices"

	"hopscope/internal/shard/topo"
)

// An exchange or a peer has routes to only some prefixes. Its probes to the rest fall through to the main table, and so leave by
// another egress. It is known by its own flows alone, so that neither of the two seems astray. See journal/steering-by-bgp.md.

// setAsidePartial drops the flows that fall through from each egress's sample. That may show whose the way of a third is.
func setAsidePartial(site []*egress) {
	for again := true; again; {
		again = false
		for _, e := range site {
			if e.forkAt == 0 && e.findFork(site) {
				again = true
			}
		}
	}
}

// findFork looks for the first hop at which some of e's flows leave the others' ways, while the rest stay on them.
func (e *egress) findFork(site []*egress) bool {
	others := slices.DeleteFunc(slices.Clone(site), func(other *egress) bool { return other == e })
	for hop := 1; hop < exitHops; hop++ {
		own, shared := map[topo.DestID]bool{}, map[topo.DestID]bool{}
		isOwn := func(hops firstHops) bool {
			return hops[hop] != 0 && !slices.ContainsFunc(others, func(other *egress) bool { return other.seen[hop][hops[hop]] > 0 })
		}
		for i, hops := range e.hops {
			if isOwn(hops) {
				own[e.flows[i].Dest] = true
			} else if hops[hop] != 0 {
				shared[e.flows[i].Dest] = true
			}
		}
		if len(own) == 0 {
			continue
		}
		// Where one destination is reached both ways, a hash or a missing rule chose, and no route.
		mixed := 0
		for dest := range own {
			if shared[dest] {
				mixed++
			}
		}
		if len(shared) == 0 || 4*mixed > len(own) || !slices.ContainsFunc(others, func(other *egress) bool { return other.carriesBoth(e, hop, own) }) {
			return false
		}
		e.keepOnly(isOwn)
		e.forkAt = hop
		return true
	}
	return false
}

// carriesBoth reports whether e takes a hop that it shares with the partial egress to the destinations that the latter has its own way to.
// Two egresses on one way also differ, but only where their destinations do.
func (e *egress) carriesBoth(partial *egress, hop int, dests map[topo.DestID]bool) bool {
	n := 0
	for i, hops := range e.hops {
		if dests[e.flows[i].Dest] && hops[hop] != 0 && partial.seen[hop][hops[hop]] > 0 {
			n++
		}
	}
	return n >= fewestEgressFlows && e.settled > hop
}

func (e *egress) keepOnly(keeps func(firstHops) bool) {
	flows, all := e.flows, e.hops
	e.flows, e.hops = nil, nil
	for ttl := range e.seen {
		clear(e.seen[ttl])
	}
	for i, hops := range all {
		if !keeps(hops) {
			continue
		}
		e.flows = append(e.flows, flows[i])
		e.hops = append(e.hops, hops)
		for ttl, addr := range hops {
			e.seen[ttl][addr]++
		}
	}
	e.settled, e.trunk = 0, 0
	e.settle()
}

// fallsThrough reports whether a flow of a partial egress is not shown to take its own way.
func (e *egress) fallsThrough(hops firstHops) bool {
	return e.forkAt > 0 && e.seen[e.forkAt][hops[e.forkAt]] == 0
}
