package agent

import (
	"slices"

	"hopscope/internal/agent/graph"
)

// mostStranded dead flows across one router are enough to show that it has a dead branch.
const mostStranded = 4

// strands reports whether a new flow is worth keeping though it did not get through: it stopped at a router
// from which living flows to its target go on to another. After a restart, nothing else shows a dead branch.
func (c *Core) strands(f *flow, path graph.Path) bool {
	t, stop := f.target, len(path)-1
	crosses := func(g *flow) bool { return g.path.At(stop) == path[stop] }
	goesOn := func(g *flow) bool {
		return !g.dead() && crosses(g) && slices.ContainsFunc(g.path[stop+1:], func(n *graph.Node) bool { return n.Solid() && !n.End })
	}
	if stop == 0 || t.role != watched || f.key.Dst != t.host.Addr || c.flows.probed >= c.maxFlows()+mostStranded || !slices.ContainsFunc(t.flows, goesOn) {
		return false
	}
	dead := 0
	for _, g := range c.flows.list {
		if g.dead() && crosses(g) {
			dead++
		}
	}
	return dead < mostStranded
}

// keepStranded keeps such a flow as a dead one, so that it is traced again if it answers.
func (c *Core) keepStranded(j *job, path graph.Path) {
	j.flow.misses, j.flow.diedAt = deadAfter, c.now
	c.keepTraced(j, path)
}
