package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
)

// Where the way back is shorter than the way out, a firewall's answers can have the very TTL of the target's.
// Only the way out tells them apart: the answer comes in place of a router's. So each flow is judged by its own trace.

// lookalike is such a firewall, as it stands before one flow or before some flows of a target.
type lookalike struct {
	// hop is the first TTL that it answers, or 0 if there is none.
	hop, replyTTL uint8
	seen          clock.Time
}

func (l *lookalike) stands(now clock.Time) bool { return l.hop != 0 && now.Sub(l.seen) < wallLasts }

// routerFrom returns the first router of path at ttl or past it, or nil.
func routerFrom(path graph.Path, ttl int) *graph.Node {
	for ; ttl < len(path); ttl++ {
		if n := path[ttl]; n.Solid() && !n.End {
			return n
		}
	}
	return nil
}

// stopsOnItsWay reports whether j is answered just past a router that has passed flows to its target on to another.
func (j *job) stopsOnItsWay() bool {
	last := &j.hops[j.end-1]
	return last.state == measured && last.node.Solid() && slices.ContainsFunc(j.flow.target.flows, func(f *flow) bool {
		return f.key.Dst == j.flow.key.Dst && f.path.At(j.end-1) == last.node && routerFrom(f.path, j.end) != nil &&
			!slices.ContainsFunc(f.path, func(n *graph.Node) bool { return n != nil && n.Sprays })
	})
}

// meetsLookalike reports whether j may have ended at a known one. It answers at any TTL from its own on.
func (j *job) meetsLookalike() bool {
	l := &j.flow.target.lookalike
	return l.stands(j.started) && j.answerTTL() == l.replyTTL && j.end >= int(l.hop) &&
		!slices.ContainsFunc(j.hops[l.hop:j.end], func(h hop) bool { return h.probed() })
}

// noteLookalike makes the answers to j's flow losses. The first time, it has the flows traced that may share them.
func (c *Core) noteLookalike(j *job) {
	f, t, last := j.flow, j.flow.target, j.hops[j.end-1].node
	known := t.lookalike.stands(c.now)
	if f.lookalike = (lookalike{uint8(j.end), j.answerTTL(), c.now}); j.meetsLookalike() {
		f.lookalike.hop = t.lookalike.hop
	}
	if t.lookalike, t.wallProved = f.lookalike, c.now; known {
		return
	}
	for _, g := range c.flows.list {
		if g.lookalike.hop == 0 && g.job == nil && (g.target == t || last != nil && g.path.At(j.end-1) == last) {
			c.queueRepair(repair{flow: g})
		}
	}
}

// vetLookalike takes a reply on a flow that has one.
func (c *Core) vetLookalike(p *probe, r *reply) {
	f, l := p.flow, &p.flow.lookalike
	switch {
	case !r.arrived && !r.refused && p.ttl >= l.hop:
		c.liftLookalike(f)
	case r.arrived && r.ttl == l.replyTTL && p.purpose != mapping:
		if r.refuse(); c.now.Sub(l.seen) > time.Second/2 && c.keeper.stopped.Len() < len(c.flows.list) {
			l.seen, f.target.lookalike.seen = c.now, c.now
			c.keeper.stopped.Push(f)
		}
	}
}

// checkStopped asks whether the routers past lookalikes are back.
func (c *Core) checkStopped() {
	if q := &c.keeper.stopped; q.Len() > 0 && c.canMap() {
		f := q.Pop()
		if next := routerFrom(f.path, int(f.lookalike.hop)); f.lookalike.hop != 0 && next != nil && c.checkBranch(f, int(next.TTL)) {
			c.spendOnMapping()
		}
	}
}

// liftLookalike believes f again, and the flows that were stopped at the same router.
func (c *Core) liftLookalike(f *flow) {
	hop := f.lookalike.hop
	last, next := f.path.At(int(hop)-1), routerFrom(f.path, int(hop))
	f.lookalike = lookalike{}
	for _, g := range c.flows.list {
		if g.lookalike.hop == hop && (last != nil && g.path.At(int(hop)-1) == last || routerFrom(g.path, int(hop)) == next) {
			g.lookalike = lookalike{}
		}
	}
	for _, t := range c.targets.list {
		if !slices.ContainsFunc(t.flows, func(g *flow) bool { return g.lookalike.hop != 0 }) {
			t.lookalike = lookalike{}
		}
	}
}
