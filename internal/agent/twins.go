package agent

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// One flow's hop counts cannot tell a firewall from a branch, or a way back, that is shorter. Where a challenge leaves
// that open, fresh flows are asked. Routers spread them over all branches both ways, while a firewall picks by port.

const (
	// twinCount flows of the challenged method all take the same one of two branches 1 time in 4,000.
	twinCount = 12
	// branchCount datagrams miss one of four branches 1 time in 1,000.
	branchCount = 24
	twinRounds  = 3
)

// answerer is who ended a trace.
type answerer uint8

const (
	// untold leaves it to the challenge's own signs. So does unfinished, where too many probes were lost.
	untold answerer = iota
	unfinished
	theTarget
	// A portWall stops one method and passes another, a branchWall stops one branch, and a fullWall everything.
	portWall
	branchWall
	fullWall
)

// twinFlow is a fresh flow, and what it met at ttl.
type twinFlow struct {
	flow  *flow
	ttl   int
	reply *reply
}

// twinTest is the last part of a challenge. A target has one at a time.
type twinTest struct {
	twins       []twinFlow
	next, round int
	sentAt      clock.Time
}

// rivalWentOn reports whether a rival has met a router where the target seemed to be, by whatever branch.
func (j *job) rivalWentOn() bool {
	return slices.ContainsFunc(j.challenge.rivals[:], func(v rival) bool { return v.routers != 0 })
}

func (j *job) isFurther(replyTTL uint8) bool {
	return replyTTL != 0 && distance(replyTTL) > distance(j.answerTTL())
}

func (c *Core) needsTwins(j *job) bool {
	t, ch := j.flow.target, &j.challenge
	wentOn := j.rivalWentOn()
	further := slices.ContainsFunc(ch.rivals[:], func(v rival) bool { return j.isFurther(v.answerTTL) })
	switch ping := &ch.rivals[0]; {
	case j.byError, ping.echoed && !j.isFurther(ping.answerTTL) && !wentOn:
		return false
	case c.now.Sub(t.wallProved) < wallProofLasts && j.walled(c.now):
		return false
	case j.walled(c.now):
		return !j.closesOnePort() && (wentOn || further || ping.refusedTTL == 0 && !t.pings)
	}
	unheard := j.kind == retrace && j.hops[j.end-1].state == silent
	return j.fromLastRouter() || j.stopsOnItsWay() || unheard && further && t.isNearer(j.answerTTL())
}

// runTwins reports whether j's twins have had their say, if it needs any.
func (c *Core) runTwins(j *job) bool {
	t, test := j.flow.target, &j.challenge.twinTest
	if test.twins == nil {
		if !c.needsTwins(j) {
			return true
		}
		if t.twinned != nil && t.twinned != j {
			c.sleep(j, c.patience(j))
			return false
		}
		c.startTwins(j)
	}
	for told := j.twinsTell(); told == unfinished || told == untold && !j.twinsPart() || told == untold && j.asksBranches() || told == fullWall; {
		if test.next == len(test.twins) {
			if wait := c.patience(j) - c.now.Sub(test.sentAt); wait > 0 {
				c.sleep(j, wait)
				return false
			}
			if test.next, test.round = 0, test.round+1; test.round == twinRounds {
				break
			}
		}
		if v := &test.twins[test.next]; v.reply == nil && !c.askTwin(j, v) {
			return false
		}
		test.next++
	}
	return true
}

// asksBranches reports whether the last router may be a firewall on one of several branches.
func (j *job) asksBranches() bool { return j.rivalWentOn() && j.fromLastRouter() && !j.accepted }

func (c *Core) startTwins(j *job) {
	test := &j.challenge.twinTest
	add := func(method uint8, count, ttl int) {
		for range count {
			test.twins = append(test.twins, twinFlow{flow: c.newRival(j, method), ttl: ttl})
		}
	}
	own := uint8(methodOf(j.flow.key))
	for method := range uint8(len(methods)) {
		if method != own {
			add(method, 1, j.end+farPast)
		}
	}
	if add(own, twinCount, j.end); j.asksBranches() {
		add(datagramMethod, branchCount, j.end)
	}
	j.flow.target.twinned = j
}

func (c *Core) askTwin(j *job, v *twinFlow) bool {
	t := j.flow.target
	g := gate{own: c.targetToll(t, t.host, tracePriority)}
	if wait := g.wait(c.now); wait > 0 || !c.affords(j) {
		c.sleep(j, wait)
		return false
	}
	g.charge(c.now)
	c.spendOnMapping()
	c.launch(v.flow, uint8(v.ttl), challenging)
	j.challenge.sentAt = c.now
	return true
}

func (j *job) isOwnMethod(v *twinFlow) bool { return methodOf(v.flow.key) == methodOf(j.flow.key) }

// twinsPart reports whether a flow of j's own method has got further than j's.
func (j *job) twinsPart() bool {
	return slices.ContainsFunc(j.challenge.twins, func(v twinFlow) bool {
		return j.isOwnMethod(&v) && v.reply != nil && (!v.reply.arrived || j.isFurther(v.reply.ttl))
	})
}

// twinsTell says who answered j, by the replies that its twins have had so far.
func (j *job) twinsTell() answerer {
	// Middleboxes give no echoes for others. One that forges ICMP errors does so to pings too.
	var lost, further, echoed, closed, forged, refused, heard bool
	for _, v := range j.challenge.twins {
		heard = heard || v.flow.key.Proto != evidence.TCP && v.reply != nil && (v.reply.arrived || v.reply.refused)
		switch r, ping := v.reply, v.flow.key.Proto == evidence.ICMP; {
		case j.isOwnMethod(&v):
			lost = lost || r == nil
		case r == nil || !r.arrived && !r.refused:
		case meets(j.hops[j.end-1].node, r.from):
			refused = true
		case !r.arrived:
		case j.isFurther(r.ttl):
			further = true
		case ping:
			echoed, forged = !r.byError, r.byError
		default:
			closed = closed || v.flow.key.Proto == evidence.UDP && r.from == v.flow.key.Dst
		}
	}
	// A shorter route or branch also stops on a known way, but its answer comes from past the router, and nothing else is refused.
	t, rejects := j.flow.target, j.fromLastRouter() || refused || forged || j.challenge.pingForged()
	// A host that answers only TCP can give no better proof than that.
	onlyTCP := !rejects && !heard && !t.pings && j.challenge.rivals[0].refusedTTL == 0 && (j.stopsOnItsWay() || j.passed())
	switch parted, wentOn := j.twinsPart(), j.rivalWentOn(); {
	case j.challenge.twins == nil:
		return untold
	case !wentOn && (echoed || closed && !forged && !j.challenge.pingForged()):
		return theTarget
	case parted && (refused && j.asksBranches() || j.lastRouterResets()):
		return branchWall
	case parted && !wentOn && j.isFirst():
		return theTarget
	case parted && onlyTCP:
		return theTarget
	case parted:
		return untold
	case lost:
		return unfinished
	case wentOn && !further && onlyTCP && j.answerTTL() == t.vouched:
		return theTarget // All twins may miss a longer branch that has a small share.
	case further || wentOn:
		return portWall
	case j.accepted:
	case j.fromLastRouter() && t.isNearer(j.answerTTL()):
		return fullWall
	case j.stopsOnItsWay() && rejects:
		return fullWall
	}
	return untold
}
