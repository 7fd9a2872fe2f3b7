package engine

import (
	"slices"

	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Routes lead to routers, so all hosts with one home are taken to be routed alike. A host's home is the router right before it.
// One that never answers is known by the set of routers that lead to it.

// homes holds, for each host, the goals of the traces that got nearest to it. Other traces only have holes at their ends.
type homes map[topo.IP][]shard.Goal

func (h homes) add(goals []shard.Goal) {
	for _, g := range goals {
		switch best := h[g.Dest]; {
		case g.Dest == topo.IP{}:
		case g.Last == 0:
			h[g.Dest] = best
		case best == nil || g.Gap < best[0].Gap:
			h[g.Dest] = []shard.Goal{g}
		case g.Gap == best[0].Gap && !slices.Contains(best, g):
			h[g.Dest] = append(best, g)
		}
	}
}

// learn takes the goals of some flows, and asks for those of all flows to the hosts whose last router they leave open.
func (h homes) learn(l Lookup, goals []shard.Goal) {
	h.add(goals)
	q, asked := new(shard.Question), map[topo.IP]bool{{}: true}
	for _, g := range goals {
		if best := h[g.Dest]; (best == nil || best[0].Gap > 0) && !asked[g.Dest] {
			asked[g.Dest], q.Dests = true, append(q.Dests, g.Dest)
		}
	}
	if q.Dests != nil {
		h.add(l.goals(q))
	}
}

func (l Lookup) goals(q *shard.Question) (goals []shard.Goal) {
	q.Topic = shard.AboutBehind
	for _, f := range l.Ask(q) {
		goals = append(goals, f.Goals...)
	}
	return goals
}

// homesOf takes one host's nearest goals. It returns several homes if their addresses are not known to be one router's.
func homesOf(goals []shard.Goal) (homes []shard.Node) {
	for _, g := range goals {
		if g.Gap == 0 || homes == nil {
			homes = append(homes, g.Last)
		} else {
			homes[0] += g.Last
		}
	}
	return homes
}
