package agent

import (
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
)

const (
	// A router that may be asked less often than scarce is not waited for. Its hop is mended later.
	scarce = 250 * time.Millisecond
	// How far ahead of a router's allowance a trace may run.
	hopSlack, urgentHopSlack = 500 * time.Millisecond, 2 * time.Second
	// Traces are spaced out even without a plan at a target that may be probed less often than crowded.
	crowded = 500 * time.Millisecond
)

// toll is a claim on an allowance. The zero toll is free.
type toll struct {
	allowance       *pace.Allowance
	interval, slack time.Duration
}

// gate is what a trace's probe must pay before it is sent.
type gate struct {
	// own is paid to whoever should answer, and spacing to a stricter limit on top.
	own, spacing toll
	// pause is a wait for answers that are on their way.
	pause time.Duration
	// maxWait is how long the hop is worth waiting for.
	maxWait time.Duration
	// host is the router that should answer, and level the record of its TTL. Either may be nil.
	host  *graph.Host
	level *hearing
	// payer is the router or the target whose ration for this agent the answer comes out of, or nil.
	payer *graph.Host
}

func (g *gate) wait(now clock.Time) time.Duration {
	wait := g.pause
	if g.payer != nil {
		wait = max(wait, g.payer.Ration.Wait(now, 0))
	}
	for _, t := range [...]toll{g.own, g.spacing} {
		if t.allowance != nil {
			wait = max(wait, t.allowance.Wait(now, t.interval, t.slack))
		}
	}
	return wait
}

func (g *gate) charge(now clock.Time) {
	for _, t := range [...]toll{g.own, g.spacing} {
		if t.allowance != nil {
			t.allowance.Charge(now, t.interval)
		}
	}
}

// staggered is a toll with no slack, whose first payment falls at a random time.
func (c *Core) staggered(a *pace.Allowance, interval time.Duration) toll {
	if *a == (pace.Allowance{}) {
		a.Stagger(c.now, interval, c.rng.Float64())
	}
	return toll{allowance: a, interval: interval}
}

// hearing is how well one TTL answers on all paths. A router that a whole fleet
// is asking seems silent to most of it, and an agent that has never heard the
// router can hold no lease for it.
type hearing struct{ asked, missed, answered uint16 }

func (h *hearing) noteAsked() {
	if h.asked++; h.asked > 128 {
		*h = hearing{h.asked / 2, h.missed / 2, h.answered / 2}
	}
}

// backedUp reports whether so many questions are open that more should wait.
func (h *hearing) backedUp() bool { return h.asked/4 > h.answered }

// funnel reports whether all paths may meet one router at ttl. Where many have
// answered, the misses are those of scattered silent routers.
func (c *Core) funnel(ttl int) bool { return c.graph.Width(ttl) < 3 }

// isMute reports whether ttl is a funnel that has left too much unanswered.
func (c *Core) isMute(ttl int) bool {
	h := &c.tracer.levels[ttl]
	return h.missed >= 4 && h.missed > h.answered/2 && c.funnel(ttl)
}

// gateFor predicts who will answer at ttl, and notes it in the hop.
func (c *Core) gateFor(j *job, ttl int) gate {
	h, t := &j.hops[ttl], j.flow.target
	h.expected, h.after = nil, nil
	length := t.length
	if j.flow.path.Reached() {
		length = len(j.flow.path) - 1
	}
	if j.urgent && (ttl == j.end || j.kind != spot && ttl >= j.start) {
		// These may reach the target, like an ordered probe.
		return gate{own: c.targetToll(t, t.host, focusPriority), payer: j.flow.payer(), maxWait: time.Second}
	}
	if ttl == 0 || j.end == 0 && (length != 0 && ttl >= length || length == 0 && t.alive && j.top == c.firstTTL(j)) {
		return c.targetGate(j)
	}
	g := c.routerGate(j, ttl)
	if c.surveying || j.urgent || !j.climbed && j.kind != scout || g.host != nil && rationed(g.host) {
		return g
	}
	g.level = &c.tracer.levels[ttl]
	switch {
	case g.host != nil && g.host.Strain < 2*strainPerHalving:
	case c.isMute(ttl):
		g.spacing, g.maxWait = c.staggered(&c.tracer.mute, pace.Interval(c.orders.silentRate)), 0
	case g.level.backedUp() && c.funnel(ttl) && j.hops[ttl].state == unasked:
		g.pause = 100 * time.Millisecond
	}
	return g
}

func (c *Core) targetGate(j *job) gate {
	t := j.flow.target
	g := gate{own: c.targetToll(t, t.host, tracePriority), maxWait: max(jobLasts, c.maxWait(j)), payer: j.flow.payer()}
	if g.own.interval > crowded || c.orders.covered {
		g.spacing = c.staggered(&t.spacing, g.own.interval)
		g.spacing.slack = longestTick
	}
	return g
}

func (c *Core) routerGate(j *job, ttl int) gate {
	h := &j.hops[ttl]
	g := gate{own: toll{slack: hopSlack}, maxWait: c.maxWait(j)}
	if j.urgent {
		g.own.slack = urgentHopSlack
	} else if c.surveying {
		g.own.slack /= 2
	}
	node, after, sure := c.predict(j, ttl)
	// An unknown hop at a TTL whose only known router is rationed is probably that router.
	if only := c.graph.Only(ttl); (node == nil || int(node.TTL) != ttl) && only != nil && rationed(only.Host) {
		node, sure = only, false
	}
	if last := c.graph.Last(ttl); c.finder.rationed && last != nil && !last.End {
		g.payer = last.Host // it is better to wait for the wrong router than to take another probe's reply
	}
	switch {
	case node == nil:
	case int(node.TTL) == ttl:
		g.host, g.own.allowance, g.own.interval = node.Host, &node.Host.Allowance, c.hopInterval(node.Host)
		if g.payer = node.Host; j.urgent {
			// It may borrow the next reply, however small the lease.
			g.own.interval = c.orderedInterval(node.Host)
			g.own.slack += g.own.interval
		} else if g.own.interval > scarce && !c.surveying {
			g.maxWait = 0
		}
		// A survey reports no Asks, so a wrong guess only slows it.
		if sure || c.surveying {
			h.expected = node.Host
		}
	default:
		h.after, g.own.allowance, g.own.interval = after, &node.Beyond, pace.Interval(c.orders.hopRate)
		if h.knownSilent() {
			g.maxWait = 0
			if !j.urgent {
				g.own.interval, g.own.slack = max(g.own.interval, silentInterval(after)), 0
			}
		}
	}
	return g
}

// silentInterval is the time between probes of a silent hop. It may only be a
// router whose replies the fleet has used up, so it is never given up for good.
func silentInterval(after *graph.Node) time.Duration {
	return time.Second << max(0, int(after.Silences)-silentAfter)
}

func (c *Core) maxWait(j *job) time.Duration {
	switch {
	case c.surveying:
		return time.Hour
	case j.kind == spot:
		return 1100 * time.Millisecond // for a router that answers once a second
	case j.urgent:
		return 300 * time.Millisecond
	case j.kind == mend:
		return 500 * time.Millisecond
	case j.kind == retrace, j.kind == scout:
		return 2 * time.Second
	}
	return 5 * time.Second
}

// predict returns the node expected at ttl, as graph.Guess does. It is sure if
// an unanswered probe may be held against that node.
func (c *Core) predict(j *job, ttl int) (node, after *graph.Node, sure bool) {
	if n := j.hops[ttl].node; n != nil {
		return n, nil, true
	}
	old, far := j.flow.path, c.next(j, ttl)
	unmoved := far == nil || old.At(int(far.TTL)) == far
	if n := old.At(ttl); n != nil && !n.End && unmoved {
		return n, nil, !j.flow.dead()
	}
	for later := ttl + 1; far == nil && later < len(old); later++ {
		far = old[later]
	}
	if far == nil && j.kind == sibling {
		node, after = graph.Guess(ttl, j.expectedBySibling(ttl))
		return node, after, false
	}
	if node, after = graph.Guess(ttl, far); node != nil {
		return node, after, after != nil && after == far && int(after.TTL) == ttl+1
	}
	if j.kind == scout {
		return j.expectedByScout(ttl)
	}
	return c.graph.Only(ttl), nil, false
}
