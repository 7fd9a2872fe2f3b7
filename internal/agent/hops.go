package agent

import (
	"time"

	"hopscope/internal/agent/graph"
)

// progress is how far a hop has got.
type progress uint8

const (
	// blocking hops should answer soon, and the next step depends on them.
	blocking progress = iota
	// lingering hops are late. The job goes on without them, but does not end.
	lingering
	settled
)

const (
	// silentAfter unanswered probes, a hop is taken to be silent and asked ever less often.
	silentAfter = 6
	// hopGrace is how long a hop may still answer after the job has moved on.
	hopGrace = 400 * time.Millisecond
)

// patience is how long a hop's reply should take at most.
func (c *Core) patience(j *job) time.Duration {
	rtt := max(j.flow.target.rtt, j.flow.slowest)
	if rtt == 0 {
		return 400 * time.Millisecond
	}
	if j.urgent {
		return overdueAfter(rtt)
	}
	return rtt + rtt/2 + 100*time.Millisecond
}

func (c *Core) grace(j *job) time.Duration {
	switch {
	case j.urgent:
		return rushGrace
	case c.now < c.tracer.slowHopUntil:
		return max(hopGrace, c.tracer.slowHop)
	}
	return hopGrace
}

func (c *Core) noteSlowHop(rtt time.Duration) {
	c.tracer.slowHop, c.tracer.slowHopUntil = min(rtt, maxTimeout), c.now.Add(time.Minute)
}

func (h *hop) knownSilent() bool { return h.after != nil && h.after.Silences >= silentAfter }

func (c *Core) maxTries(j *job, ttl int) uint8 {
	switch t := j.flow.target; {
	case j.kind == spot, j.urgent && !j.hops[ttl].knownSilent() && ttl <= j.start:
		return rushTries
	case j.urgent && ttl > j.start:
		return 2
	case j.hops[ttl].knownSilent(), j.kind == mend, j.flow.dead() && ttl == j.start:
		return 1
	case ttl == 0 && !t.alive && (t.method > 0 || t.candidate > 1 || t.rounds > 0):
		return 1
	case ttl == 0, ttl == j.end-1:
		// A lost reply here would pick a worse method, or add a hop that is not there.
		return 3
	}
	return 2
}

func (c *Core) sleep(j *job, d time.Duration) { j.wake = min(j.wake, c.now.Add(d)) }

// pursue asks a hop, asks again or gives up, as the time requires.
func (c *Core) pursue(j *job, ttl int) progress {
	h := &j.hops[ttl]
	if h.state == unasked {
		c.ask(j, ttl)
	}
	switch h.state {
	case unasked:
		return blocking
	case waiting:
	default:
		return settled
	}
	age, patience := c.now.Sub(h.since), c.patience(j)
	if age >= patience && c.excuse(j, ttl) {
		return c.pursue(j, ttl)
	}
	if age >= patience && ttl > 0 && j.climbed && !j.urgent {
		// Flows that are answered finish sooner, and would make a streak before this one is given up.
		c.noteHearing(j.flow, ttl, c.next(j, ttl), false)
	}
	switch {
	case age < patience:
		c.sleep(j, patience-age)
		if h.tries == 1 {
			return blocking
		}
	case h.tries < c.maxTries(j, ttl) && age < patience+max(c.grace(j), hopGrace/2):
		c.ask(j, ttl)
		c.sleep(j, patience)
	case age < patience+c.grace(j) && !h.knownSilent():
		c.sleep(j, patience+c.grace(j)-age)
	default:
		if c.giveUp(h, ttl); j.kind == scout && h.after == nil {
			c.finder.unanswered++
		}
		return settled
	}
	return lingering
}

// excuse takes back a probe that went unanswered because this agent had used up its ration.
func (c *Core) excuse(j *job, ttl int) bool {
	h := &j.hops[ttl]
	payer, owed := h.payer, h.owed
	if payer == nil && ttl != 0 {
		// The hops after it may have shown since who was asked.
		if node, _, _ := c.predict(j, ttl); node != nil && int(node.TTL) == ttl && !h.excused {
			payer = node.Host
		}
	}
	if payer == nil || owed || !payer.Ration.Drained(h.since) {
		return false
	}
	if payer.Ration.Limit(c.now) == 0 {
		payer.Ration.Weigh(c.now, h.since, false)
	}
	if c.surveying && payer.Ration.Limit(c.now) != 0 {
		// Whole traces spend scarce replies where scouts need none.
		c.targets.quota, c.finder.rationed = 1, true
	}
	if level := &c.tracer.levels[ttl]; h.counted && level.asked > 0 {
		level.asked--
	}
	h.state, h.tries, h.since, h.excused = unasked, h.tries-1, 0, true
	return true
}

func (c *Core) giveUp(h *hop, ttl int) {
	if level := &c.tracer.levels[ttl]; h.counted {
		level.missed = min(level.missed+uint16(h.tries), level.asked)
		if only := c.graph.Only(ttl); only != nil && c.isMute(ttl) {
			c.ease(only.Host, ttl)
		}
	}
	if h.expected != nil {
		c.noteAsked(h.expected, int(h.tries), false)
	}
	if h.after != nil {
		h.after.Silences = min(h.after.Silences+h.tries, 2*silentAfter+1)
	}
	h.state, h.tries = silent, 1
}

// ask sends a hop's probe if the budget and its allowance permit.
func (c *Core) ask(j *job, ttl int) {
	if !c.affords(j) || c.awaitsTurn(j.flow, uint8(ttl)) {
		c.sleep(j, 0)
		return
	}
	h := &j.hops[ttl]
	if h.since == 0 {
		h.since = c.now
	}
	g := c.gateFor(j, ttl)
	if wait := g.wait(c.now); wait > 0 {
		if h.state == unasked && c.now.Sub(h.since)+wait > g.maxWait {
			h.state = skipped
			if g.host != nil && j.kind != scout {
				g.host.Missed = c.now
			}
		}
		switch {
		case h.state == skipped:
		case j.urgent:
			c.sleep(j, wait)
		default:
			// Those that have lost the allowance to others before come back less often.
			c.sleep(j, wait+min(c.now.Sub(h.since)/2, hopSlack))
		}
		return
	}
	if h.state == unasked && h.since < c.now && j.kind == scout && j.test.ttl == 0 && !c.stillNeeded(j, ttl) {
		h.state, j.climbed = skipped, true
		c.sleep(j, 0)
		return
	}
	g.charge(c.now)
	h.payer, h.owed = g.payer, g.payer != nil && g.payer.Ration.Ask(c.now)
	if !j.urgent {
		c.spendOnMapping()
	}
	if !c.launch(j.flow, uint8(ttl), mapping) {
		h.expected, h.after = nil, nil
	}
	if h.counted = g.level != nil; h.counted {
		g.level.noteAsked()
	}
	h.state, h.since, h.charged = waiting, c.now, g.own.allowance != nil
	h.tries++
}

// settleHop takes the reply to a job's probe.
func (c *Core) settleHop(p *probe, r *reply) {
	j := p.flow.job
	if !r.arrived && !r.refused {
		c.noteRouterReply(c.graph.Host(r.from), p, r)
	}
	if j == nil || p.sent < j.started {
		if t := p.flow.target; r.rtt > 2*t.rtt+hopGrace {
			c.noteSlowHop(r.rtt)
		}
		return
	}
	ttl := int(p.ttl)
	h := &j.hops[ttl]
	c.tracer.rosterOf(j).Set(j.slot, 0)
	if h.state != waiting && h.state != silent {
		return
	}
	if r.refused || ttl == 0 && !r.arrived {
		// The sender may be any router before this TTL, so it is no hop.
		h.state, j.climbed = silent, j.climbed || ttl > 0
		return
	}
	if h.counted {
		c.tracer.levels[ttl].answered++
	}
	node := c.heardFrom(j, ttl, r)
	j.byError, j.accepted = j.byError || r.byError, j.accepted || r.accepted
	h.state, h.rtt, h.replyTTL = measured, r.rtt, r.ttl
	if ttl != 0 && ttl == j.test.ttl && r.arrived {
		j.test.left, j.test.flips = 0, j.test.flips+2 // a shorter branch ends here
	}
	switch {
	case ttl != 0 && ttl == j.test.ttl && !r.arrived:
		c.noteRepeat(j, node)
	case ttl != 0 && r.arrived && (j.end == 0 || ttl < j.end):
		j.end, h.node = ttl, nil
	default:
		h.node = node
	}
	if j.kind == mend && node != nil {
		c.verifyNeighbours(j, ttl)
	}
}

func (c *Core) noteRouterReply(h *graph.Host, p *probe, r *reply) {
	h.Ration.Answered(p.sent)
	h.Slowest = max(r.rtt, h.Slowest-h.Slowest/16)
	if h.Nearest == 0 || distance(r.ttl) < distance(h.Nearest) {
		h.Nearest = r.ttl
	}
}

// heardFrom books a reply against whoever sent it, and returns that router's node.
func (c *Core) heardFrom(j *job, ttl int, r *reply) *graph.Node {
	h, t := &j.hops[ttl], j.flow.target
	if r.arrived {
		if !h.charged && !j.urgent {
			t.host.Allowance.Charge(c.now, c.targetInterval(t, t.host))
		}
		return nil
	}
	if c.surveying {
		c.identifier.met[r.from] = hopOn{j.flow, uint8(ttl)}
	}
	width, mute := c.graph.Width(ttl), c.isMute(ttl)
	node := c.nodeOf(r, ttl, h.expected)
	if mute && c.graph.Width(ttl) > width {
		c.ease(node.Host, ttl) // the rest of the fleet may be waiting to hear it too
	}
	if !h.charged || h.after != nil {
		node.Host.Allowance.Charge(c.now, c.hopInterval(node.Host))
	}
	c.noteAsked(node.Host, int(h.tries), true)
	return node
}

// nodeOf returns the node that sent r. expected, which may be nil, saves looking it up.
func (c *Core) nodeOf(r *reply, ttl int, expected *graph.Host) *graph.Node {
	host := expected
	if host == nil || host.Addr != r.from {
		host = c.graph.Host(r.from)
	}
	node := c.graph.Node(host, ttl, false)
	node.Flags = r.flags
	node.NoteRTT(r.rtt)
	return node
}
