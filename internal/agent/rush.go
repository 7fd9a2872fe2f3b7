package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
)

// Urgent jobs are the traces that the cluster waits for. Each asks all its hops at once, and infers
// only what it could not measure, so it takes one round trip where routers answer.

const (
	// rushTries are made of a hop, and the last gets rushGrace beyond the usual patience.
	rushTries = 3
	rushGrace = 60 * time.Millisecond
	// rushStride more hops are asked at once when the destination is not where it was.
	rushStride = 3
)

// everyHop stands for a whole retrace among a flow's ordered TTLs.
const everyHop = 1

// traceOrder is the last order to measure a flow's hop, or all of them if ttl is 0.
type traceOrder struct {
	stamp clock.Time
	ttl   uint8
}

// isNews reports whether f has not had this order before.
func (f *flow) isNews(order traceOrder) bool {
	i := slices.IndexFunc(f.traceOrders, func(o traceOrder) bool { return o.ttl == order.ttl })
	if i < 0 {
		i, f.traceOrders = len(f.traceOrders), append(f.traceOrders, traceOrder{})
	}
	news := f.traceOrders[i] != order
	f.traceOrders[i] = order
	return news
}

// orderTrace has f's hop at ttl measured, or every hop if that is 0.
func (c *Core) orderTrace(f *flow, ttl uint8) {
	if f.ordered == 0 {
		c.keeper.ordered.Push(f)
	}
	f.ordered |= 1 << ttl
}

// orderSiblings has f's target hold count flows.
func (c *Core) orderSiblings(f *flow, count int) {
	t := f.target
	for f.key.Dst == t.host.Addr && c.roomForSibling(t, count) {
		t.rushing++
		c.finder.siblings.Push(f)
	}
}

func (c *Core) roomForSibling(t *target, count int) bool {
	return t.alive && len(t.flows)+t.rushing < min(count, maxFlowsTo(t)) && c.flows.probed+c.finder.siblings.Len() < 2*c.maxFlows()
}

func (c *Core) startSibling(of *flow) {
	f := c.newFlowLike(of)
	f.sibling, f.slowest = true, of.slowest
	if of.dead() {
		// It has waited long enough to rule out a delay.
		f.misses, f.diedAt = deadAfter, c.now
	}
	c.startJob(f, sibling, true).start = max(len(of.path)-1, of.target.length, 1)
}

func (c *Core) runOrderedJobs() {
	q := &c.keeper.ordered
	for n := q.Len(); n > 0 && c.tracer.urgent.Len() < maxUrgentJobs; n-- {
		f := q.Pop()
		if !f.retired && f.job != nil && f.job.urgent {
			q.Push(f)
			continue
		}
		ttls := f.ordered
		switch f.ordered = 0; {
		case f.retired:
		case ttls&everyHop != 0 || ttls>>len(f.path) != 0 || f.doubted || f.suspects != 0 || f.job != nil && f.job.kind == retrace:
			// One hop means nothing on a path that is in doubt.
			c.startRetrace(f, true)
		default:
			c.startSpot(f, ttls)
		}
	}
	c.runJobs(&c.tracer.urgent)
	// One at a time, so that a short budget finishes some and does not slow all.
	for c.finder.siblings.Len() > 0 && c.canSend() && c.tracer.urgent.Len() < maxUrgentJobs {
		c.startSibling(c.finder.siblings.Pop())
		c.runJobs(&c.tracer.urgent)
	}
}

// startSpot asks the hops that have a bit in ttls, and takes the rest as they were.
func (c *Core) startSpot(f *flow, ttls uint64) {
	j := c.startJob(f, spot, true)
	j.remember()
	for ttl := 1; ttl <= j.top; ttl++ {
		switch h := &j.hops[ttl]; {
		case ttls>>ttl&1 != 0:
			*h = hop{}
		case h.state == unasked:
			h.state = skipped
		}
	}
}

// rush is step for an urgent job.
func (c *Core) rush(j *job) bool {
	if j.kind == sibling && j.start == 0 && !c.findDistance(j) {
		return false
	}
	j.top = max(j.top, j.start)
	// One lost reply is no sign of a longer path, but asking on costs less than waiting to be sure.
	h := &j.hops[j.top]
	missed := j.top == j.start && h.state == waiting && c.now.Sub(h.since) >= c.patience(j)
	if j.kind != spot && j.end == 0 && (missed || j.heardNearTop()) {
		j.top = min(j.top+rushStride, graph.MaxTTL)
	}
	done := true
	for ttl := j.last(); ttl > 0; ttl-- {
		if j.kind == sibling && j.hops[ttl].state == unasked && ttl < j.start-1 && !j.flow.target.lookalike.stands(c.now) {
			if n := c.graph.Trunk(ttl); n.Solid() && !n.End && j.flow.target.dest.Fan(n) != nil {
				j.hops[ttl] = hop{node: n, state: inferred}
			}
		}
		done = c.pursue(j, ttl) == settled && done
	}
	if !done {
		return false
	}
	c.trimLostReplies(j)
	for ttl := j.last(); ttl > 0; ttl-- {
		if j.kind == sibling && j.hops[ttl].state == skipped {
			c.infer(j, ttl)
		}
	}
	for ttl := 1; ttl <= j.last(); ttl++ {
		if h, before := &j.hops[ttl], j.before(ttl); h.state == measured && h.node != nil && before != nil && (before.Sprays || before.Erratic()) {
			h.node.Doubt()
		}
	}
	return true
}

// heardNearTop reports whether a router has answered from among the furthest hops asked.
func (j *job) heardNearTop() bool {
	return slices.ContainsFunc(j.hops[max(j.start, j.top-rushStride+1):j.top+1], func(h hop) bool { return h.node != nil })
}

// trimLostReplies puts the destination back at its old distance, if nothing but silence says that it has moved.
func (c *Core) trimLostReplies(j *job) {
	if j.kind == spot || j.end <= j.start || c.destination(j.flow).Find(j.start, true) == nil {
		return
	}
	for ttl := 1; ttl < j.end; ttl++ {
		if n, old := j.hops[ttl].node, j.flow.path.At(ttl); n != nil && (ttl >= j.start || old != nil && old != n) {
			return
		}
	}
	j.hops[j.start], j.end = j.hops[j.end], j.start
}

// expectedBySibling returns the first node from ttl on that every flow to j's destination has met.
func (j *job) expectedBySibling(ttl int) *graph.Node {
	dest := j.flow.target.dest
	for ; ttl < j.start && dest.Width(uint8(ttl)) <= 1; ttl++ {
		for n := range dest.At(uint8(ttl)) {
			return n
		}
	}
	return nil
}

// finishSibling keeps the flow even if it did not get through: where it stops is what was asked.
func (c *Core) finishSibling(j *job, path graph.Path) {
	f := j.flow
	if f.key.Dst != f.target.host.Addr {
		return
	}
	c.learn(j, path)
	if path.Reached() {
		f.usualRTT, f.misses = j.hops[j.end].rtt, 0
		f.slowest = max(f.slowest, f.usualRTT)
	}
	c.keepTraced(j, path)
}

// finishSpot reports the hops that were asked, answered or not, with the rest of the path.
func (c *Core) finishSpot(j *job, found graph.Path) {
	f := j.flow
	if f.path.Fork(found) != 0 || j.end != 0 && (!f.path.Reached() || j.hops[j.end].state == measured && j.hops[j.end].node != nil) {
		f.doubted = true
		c.orderTrace(f, 0)
		return
	}
	path := slices.Clone(f.path)
	for ttl := 1; ttl < len(path); ttl++ {
		if h := &j.hops[ttl]; h.state == measured && h.node != nil {
			// While routes move, a hole may be filled from another path than the hops around it.
			if path[ttl] == nil && c.unsettled() && (path.Before(ttl).Edge(h.node) == nil || path.At(ttl+1) != nil && h.node.Edge(path[ttl+1]) == nil) {
				c.orderTrace(f, 0)
				return
			}
			path[ttl] = h.node
			c.noteHearing(f, ttl, path.At(ttl+1), true)
		}
	}
	c.learn(j, path)
	f.inferred = j.inferred(path)
	c.setPath(f, path)
	c.reportTrace(f, path, j, c.now)
}
