package agent

import (
	"time"

	"hopscope/internal/agent/graph"
)

// step advances j, and reports whether it has learnt all that it can.
func (c *Core) step(j *job) bool {
	if t := j.flow.target; j.kind == first && !t.alive && t.role != mirrored && (!c.surveying || t.rounds == 0) {
		if c.pursue(j, 0) != settled {
			return false
		}
		if !c.settlesFor(j) {
			return true
		}
		if t.role == watched {
			t.method = uint8(methodOf(j.flow.key)) // The search may have started again since j did.
		}
		c.found(t, j.hops[0].rtt)
	}
	for more := true; more && !j.climbed; {
		more = c.climb(j)
	}
	if !c.descend(j) || !j.climbed || !c.testSteadiness(j) {
		return false
	}
	if c.surveying && !c.insist(j) {
		return false
	}
	if j.kind == scout && c.extendScout(j) || j.suspectFurther() {
		return c.step(j)
	}
	return true
}

// insist asks a survey's holes again after a rest, and reports whether they are settled. A survey has no
// later chance to mend them, and would draw a hidden hop where a limit or a policer had only been hit.
func (c *Core) insist(j *job) bool {
	const times, rest = 3, 1100 * time.Millisecond
	done := true
	for ttl := j.floor; ttl < j.last(); ttl++ {
		h, far := &j.hops[ttl], c.next(j, ttl)
		switch {
		case h.state != silent || far == nil && j.end == 0 || far != nil && far.AfterSilence:
		case h.insisted >= times:
			if far != nil && int(far.TTL) == ttl+1 && (far.Before == nil || int(far.Before.TTL) < ttl) {
				far.AfterSilence = true
			}
		case c.now.Sub(h.since) < rest:
			c.sleep(j, rest-c.now.Sub(h.since))
			done = false
		default:
			*h, done = hop{insisted: h.insisted + 1, tries: 1}, false
			c.sleep(j, 0)
		}
	}
	return done
}

// climb takes one step toward the destination, and reports whether it may take another.
func (c *Core) climb(j *job) bool {
	if j.top == 0 {
		j.top = c.firstTTL(j)
	}
	if j.end != 0 {
		j.climbed = true
		return false
	}
	if c.pursue(j, j.top) == blocking {
		return false
	}
	gap := 0
	for gap < j.top-j.floor+1 && j.hops[j.top-gap].node == nil && j.hops[j.top-gap].state != unasked {
		gap++
	}
	switch {
	case j.top == graph.MaxTTL, j.kind == scout && !c.scoutOn(j, gap):
		j.climbed = true
	case gap > 0 && (j.flow.dead() || j.flow.blind && j.top >= j.flow.target.length):
		j.climbed = true // its destination would not answer from any distance
	case gap < gapLimit:
		j.top = max(j.top+1, j.start)
	case !j.flow.target.alive, j.top >= c.firstTTL(j)+longestDetour:
		j.climbed = true
	case c.pursue(j, 0) != settled:
		return false
	case j.hops[0].state == measured:
		j.top++
	default:
		j.climbed = true
	}
	return true
}

// firstTTL guesses where the destination is.
func (c *Core) firstTTL(j *job) int {
	switch t, ping := j.flow.target, &j.hops[0]; {
	case j.start != 0:
		return j.start
	case t.length != 0:
		return t.length
	case ping.state == measured:
		return max(1, min(hopsBack(ping.replyTTL)+c.tracer.skew, graph.MaxTTL))
	}
	return 1
}

// hopsBack is the length of a reply's path, if it began with a usual TTL.
func hopsBack(replyTTL uint8) int { return (64-int(replyTTL))&63 + 1 }

// descend works on the hops below the top, and reports whether all are settled.
func (c *Core) descend(j *job) bool {
	done := true
	advancing := j.climbed
	for ttl := j.last(); ttl >= j.floor; ttl-- {
		h := &j.hops[ttl]
		if h.state == unasked && !advancing {
			done = false
		} else if h.state != unasked || !c.infer(j, ttl) {
			progress := c.pursue(j, ttl)
			done = done && progress == settled
			advancing = advancing && progress != blocking
		}
	}
	return done
}

// last is the highest TTL that matters.
func (j *job) last() int {
	if j.end != 0 {
		return j.end
	}
	return j.top
}

// next returns the nearest node known past ttl, or nil.
func (c *Core) next(j *job, ttl int) *graph.Node {
	for ttl++; ttl <= j.last(); ttl++ {
		if n := j.hops[ttl].node; n != nil {
			return n
		}
	}
	if j.end != 0 {
		return j.flow.target.host.Find(j.end, true)
	}
	return nil
}

// inferBefore returns f's node at ttl if far, its next, leaves no doubt.
func (c *Core) inferBefore(f *flow, ttl int, far *graph.Node) *graph.Node {
	if far.Before == nil || (f.unheard|f.withdrawn)&(1<<ttl) != 0 {
		return nil
	}
	// A survey keeps no flow's path, so a slip there can only cost it a sample.
	cheap := !c.surveying && !far.Before.Host.Leased && far.Before.Host.Strain == 0 && far.Before.Host.Ration.Limit(c.now) == 0
	return c.graph.Infer(ttl, far, f.target.dest, cheap)
}

func (c *Core) infer(j *job, ttl int) bool {
	far := c.next(j, ttl)
	if far == nil || ttl >= j.inferBelow || j.flow.target.lookalike.stands(c.now) {
		return false
	}
	near := c.inferBefore(j.flow, ttl, far)
	if old := j.flow.path.At(ttl); near == nil || old != nil && old != near {
		return false
	}
	j.hops[ttl] = hop{node: near, state: inferred}
	return true
}
