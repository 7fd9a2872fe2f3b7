package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
)

// beforeLoop ends a trace where it enters a loop that cuts off its target, as if that were a black hole.
// Taken for a new path, the loop would cost every flow the past that makes its loss news.
// Beside a way that works it is left in: the cluster would name the healthy link on from the router that turns the flow back.
func (c *Core) beforeLoop(j *job, found graph.Path) graph.Path {
	known, end := j.flow.path, loopStart(found)
	if end == 0 || c.surveying {
		return found
	}
	for end < len(found) && found[end] != nil && found[end] == known.At(end) {
		end++
	}
	answered := func(f *flow) bool { return f.misses == 0 && f.heard > j.started.Add(-time.Second) }
	if joinedAfter(known, end) || slices.ContainsFunc(j.flow.target.flows, answered) {
		return found
	}
	// Beside other targets that answer through that router, the cluster would name the healthy host.
	last := found.Before(end)
	passes := func(f *flow) bool {
		return answered(f) && slices.ContainsFunc(f.path, func(n *graph.Node) bool { return n.Solid() && n.Host == last.Host })
	}
	if slices.ContainsFunc(c.targets.list, func(t *target) bool { return slices.ContainsFunc(t.flows, passes) }) {
		return found
	}
	return found[:last.TTL+1]
}

// joinedAfter reports whether flows that avoid a path's first router from ttl on join it further along.
func joinedAfter(p graph.Path, ttl int) bool {
	var first *graph.Node
	for _, n := range p[min(ttl, len(p)):] {
		switch {
		case !n.Solid() || n.End:
		case first == nil:
			first = n
		case n.Kept > first.Kept:
			return true
		}
	}
	return false
}

// loopStart returns the first TTL whose address comes back after another's, on a path that does not arrive, or 0.
func loopStart(p graph.Path) int {
	for ttl := 1; ttl < len(p) && !p.Reached(); ttl++ {
		left := false
		for _, n := range p[ttl+1:] {
			switch {
			case !p[ttl].Solid() || !n.Solid():
			case n.Host != p[ttl].Host:
				left = true
			case left:
				return ttl
			}
		}
	}
	return 0
}
