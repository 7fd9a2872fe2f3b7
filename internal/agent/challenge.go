package agent

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A firewall answers in the target's name, from nearer than the target is. So an answer is challenged if it is
// a target's first, comes from nearer than any that has passed a challenge, or comes in place of a router's.
// Only echo replies are spared, since middleboxes do not give those for others.

const (
	// No branch to one host is farPast hops longer than another.
	farPast = 4
	// A firewall that seems to be siteWall hops away, or fewer, is taken to stand before every target.
	siteWall = 4
	// A firewall's answers are challenged again after wallProofLasts, and it is forgotten after wallLasts without one.
	wallProofLasts, wallLasts = 30 * time.Second, 2 * time.Minute
)

// identity tells a target's answers from those given in its name. Reply TTLs are 0 if unknown.
type identity struct {
	// vouched is the reply TTL of its nearest answer that has passed a challenge.
	vouched uint8
	// pings says that it has answered a ping.
	pings bool
	// wall is the reply TTL of a firewall that has begun to refuse its flows. Such refusals are losses.
	wall                 uint8
	wallProved, wallSeen clock.Time
	wallPost             post
	// skirted is the reply TTL of one that closes only some ports.
	skirted   uint8
	lookalike lookalike
	audit     audit
	// smallFrom has a bit for each distance from which a small probe was answered. padWall is the reply TTL of a firewall that resets padded ones.
	smallFrom uint64
	padWall   uint8
	// doubtedAt is when an answer last had a flow traced again.
	doubtedAt clock.Time
}

// A post is where an answer comes from, in terms that a change of the way back leaves alone.
type post struct {
	// hop is the TTL that it ends a trace at. It comes from past more routers than the reply of the hop before.
	hop, past int
}

// distance is how many routers a reply has passed, if it began with a usual TTL.
func distance(replyTTL uint8) int {
	if replyTTL > 128 {
		return 255 - int(replyTTL)
	}
	return (128 - int(replyTTL)) % 64
}

func (id *identity) isNearer(replyTTL uint8) bool {
	return id.vouched != 0 && distance(replyTTL) < distance(id.vouched)
}

func (id *identity) isWall(now clock.Time, replyTTL uint8) bool {
	return id.wall != 0 && distance(replyTTL) == distance(id.wall) && now.Sub(id.wallSeen) < wallLasts
}

// vouch takes an answer that is known to be the target's.
func (id *identity) vouch(replyTTL uint8, pings bool) {
	if id.vouched == 0 || id.isNearer(replyTTL) {
		id.vouched = replyTTL
	}
	if id.pings = id.pings || pings; distance(replyTTL) == distance(id.wall) {
		id.wall = 0
	}
	if replyTTL == id.skirted {
		id.skirted = 0
	}
}

// vet turns a known firewall's answer into a refusal, and has a flow traced whose answer may be a new one's.
func (c *Core) vet(p *probe, r *reply) {
	const doubtEvery = 2 * time.Second
	f, id := p.flow, &p.flow.target.identity
	if f.lookalike.hop != 0 {
		c.vetLookalike(p, r)
	}
	switch {
	case id.audit.refutes(p, r):
		r.refuse()
	case r.ttl == id.vouched || !r.arrived || p.purpose == challenging:
	case f.key.Proto == evidence.ICMP && !r.byError:
		id.vouch(r.ttl, true)
	case id.isWall(c.now, r.ttl):
		id.wallSeen = c.now
		if retraced := p.purpose == mapping && f.job != nil && f.job.kind == retrace; !retraced || c.now.Sub(id.wallProved) < wallProofLasts {
			r.refuse()
		}
	case p.purpose == endToEnd && id.isNearer(r.ttl) && c.now.Sub(id.doubtedAt) > doubtEvery:
		id.doubtedAt = c.now
		c.queueRepair(repair{flow: f})
	}
}

// challenge tests whether the answer that ended a trace was the target's own, by probes of two other methods.
type challenge struct {
	round  uint8
	asked  clock.Time
	rivals [2]rival
	// upheld says that the target has answered the ping from the same TTL.
	upheld bool
	twinTest
}

// pingForged reports whether the ping was refused in the target's name.
func (ch *challenge) pingForged() bool { return ch.rivals[0].answerTTL != 0 && !ch.rivals[0].echoed }

// rival is a challenge's flow. The first is a ping.
type rival struct {
	flow *flow
	// routers has a bit for each TTL, from the trace's end on, at which it met a router.
	routers uint64
	// before is the router that it met just before the end.
	before netip.Addr
	// These are the TTLs of that router's reply, of another's refusal, and of an answer in the target's name.
	beforeTTL, refusedTTL, answerTTL uint8
	echoed                           bool
}

func (j *job) answerTTL() uint8 { return j.hops[j.end].replyTTL }

// isFirst reports whether j is the first trace to reach its target since that was found.
func (j *job) isFirst() bool { return j.kind == first && j.flow.target.length == 0 }

// shortened reports whether j's flow, or its target's last if it is new, used to go further.
func (j *job) shortened() bool {
	if j.flow.path.Reached() {
		return j.end < len(j.flow.path)-1
	}
	return j.end < j.flow.target.length
}

// cutShort reports whether j has shortened at a router that used to lead on to others. A new route has a new last hop.
func (j *job) cutShort() bool {
	return j.shortened() && (j.hops[j.end-1].node == nil || j.lastRouterHas(func(e *graph.Edge) bool { return !e.Far.End }))
}

// lastRouterHas reports whether the router before j's end has such a link onward.
func (j *job) lastRouterHas(such func(*graph.Edge) bool) bool {
	near := j.hops[j.end-1].node
	return near != nil && slices.ContainsFunc(slices.Collect(near.Out), such)
}

func (j *job) needsChallenge() bool {
	t := j.flow.target
	switch {
	case j.end == 0 || j.answerTTL() == 0 || t.role != watched || j.flow.key.Proto == evidence.ICMP && !j.byError:
		return false
	case j.challenge.round > 0 || j.isFirst() || j.stopsOnItsWay() || j.meetsLookalike() || j.endsAtWall():
		return true
	}
	return j.answerTTL() != t.vouched && (t.vouched == 0 || t.isNearer(j.answerTTL()) || j.shortened())
}

// runChallenge reports whether j's challenge is over, if it needs one. One ping ends most.
func (c *Core) runChallenge(j *job) bool {
	if !j.needsChallenge() || j.isFirst() && (j.passed() || c.knownWall(j.flow.target, j.answerTTL())) {
		return true
	}
	return (j.challenge.upheld || c.runRivals(j)) && c.runTwins(j)
}

func (c *Core) runRivals(j *job) bool {
	const lastRound = 2
	ch := &j.challenge
	if wait := c.patience(j) - c.now.Sub(ch.asked); wait > 0 {
		// A firewall's round trip says nothing of the routers past it.
		if ch.round == lastRound || ch.rivals[0].routers == 0 {
			c.sleep(j, wait)
			return false
		}
	}
	if wait := hopGrace/2 - c.now.Sub(ch.asked); ch.round == lastRound {
		c.sleep(j, wait)
		return wait <= 0
	}
	if !c.affords(j) || ch.round > 0 && c.budget.Tokens() < min(8, int(c.cfg.Rate*longestTick.Seconds())) {
		c.sleep(j, 0)
		return false
	}
	if ch.round == 0 {
		c.startChallenge(j)
	} else {
		for i := range ch.rivals {
			for _, ttl := range [...]int{j.end - 1, j.end, j.end + 1, j.end + farPast} {
				if ttl >= j.end || ttl > 0 && (i == 0 || ch.rivals[0].routers != 0) {
					c.askRival(j, i, ttl)
				}
			}
		}
	}
	ch.round, ch.asked = ch.round+1, c.now
	c.sleep(j, c.patience(j))
	return false
}

func (c *Core) startChallenge(j *job) {
	other := listenMethod
	if j.flow.key.DstPort == methods[listenMethod].port {
		other = datagramMethod
	}
	for i, m := range [...]uint8{echoMethod, other} {
		j.challenge.rivals[i].flow = c.newRival(j, m)
	}
	c.askRival(j, 0, j.end)
}

func (c *Core) newRival(j *job, method uint8) *flow {
	f := c.newFlowBy(j.flow.target, method)
	f.key.Src, f.key.Dst, f.job = j.flow.key.Src, j.flow.key.Dst, j // a search may have moved on
	return f
}

func (c *Core) askRival(j *job, rival, ttl int) {
	c.spendOnMapping()
	c.launch(j.challenge.rivals[rival].flow, uint8(ttl), challenging)
}

func (c *Core) settleChallenge(p *probe, r *reply) {
	if !r.arrived && !r.refused {
		c.noteRouterReply(c.graph.Host(r.from), p, r)
	}
	j, ttl := p.flow.job, int(p.ttl)
	if i := slices.IndexFunc(j.challenge.twins, func(v twinFlow) bool { return v.flow == p.flow }); i >= 0 && j.flow.job == j {
		j.challenge.twins[i].reply = new(*r)
		c.tracer.rosterOf(j).Set(j.slot, 0)
	}
	for i := range j.challenge.rivals {
		switch v := &j.challenge.rivals[i]; {
		case v.flow != p.flow || j.flow.job != j:
			continue
		case r.refused:
			v.refusedTTL = r.ttl
		case r.arrived:
			v.answerTTL, v.echoed = r.ttl, v.echoed || i == 0 && !r.byError
			j.challenge.upheld = j.challenge.upheld || i == 0 && ttl == j.end && !r.byError
		case ttl < j.end:
			v.before, v.beforeTTL = r.from, r.ttl
		case r.from != p.flow.key.Dst:
			v.routers |= 1 << ttl
		}
		c.tracer.rosterOf(j).Set(j.slot, 0)
	}
}

// sameWay reports whether a rival met the router at which j's trace seemed to end.
func (j *job) sameWay(v *rival) bool { return j.end <= 2 || meets(j.hops[j.end-1].node, v.before) }

// passed reports whether a rival has met routers where the target seemed to be.
func (j *job) passed() bool {
	return slices.ContainsFunc(j.challenge.rivals[:], func(v rival) bool {
		return v.routers>>(j.end+farPast) != 0 || v.routers != 0 && j.sameWay(&v)
	})
}

// post returns that of j's answer, or the zero value if the router before it has not been heard.
func (j *job) post() post {
	last, ping := &j.hops[j.end-1], &j.challenge.rivals[0]
	ttl := last.replyTTL
	if ttl == 0 && j.sameWay(ping) {
		ttl = ping.beforeTTL
	}
	if j.end <= 1 || ttl == 0 {
		return post{}
	}
	return post{j.end, distance(j.answerTTL()) - distance(ttl)}
}

// fromLastRouter reports whether the answer came from no further away than the router before it.
func (j *job) fromLastRouter() bool { return j.post() == post{hop: j.end} }

// endsAtWall reports whether j's answer has another TTL than a known firewall's, and ends the trace where that did.
func (j *job) endsAtWall() bool {
	t := j.flow.target
	return t.isWall(j.started, t.wall) && j.end == t.wallPost.hop && !t.isWall(j.started, j.answerTTL())
}

// walled reports whether j's challenge has shown that its trace ended at a middlebox.
func (j *job) walled(now clock.Time) bool {
	t, ch, away := j.flow.target, &j.challenge, distance(j.answerTTL())
	ping, fromLast := &ch.rivals[0], j.fromLastRouter()
	// A route may have gained a branch that is one hop shorter, which the rivals did not take.
	slack := 0
	if !j.isFirst() && !fromLast {
		slack = 1
	}
	asNear := func(v rival) bool {
		return (v.echoed || v.routers != 0 && v.answerTTL != 0) && distance(v.answerTTL) <= away+slack
	}
	refusal := !j.accepted
	switch {
	case j.meetsLookalike():
		return !ch.upheld
	case slices.ContainsFunc(ch.rivals[:], asNear):
		return false
	case t.isWall(now, j.answerTTL()):
		return true
	case ch.upheld:
		return false
	case j.endsAtWall() && j.post() == t.wallPost:
		return true
	case j.passed() && (j.isFirst() || refusal || fromLast), j.answerTTL() == t.skirted:
		return true
	case refusal && ping.refusedTTL != 0 && distance(ping.refusedTTL) == away:
		return true // one box refuses both
	case t.vouched != 0 && !j.stopsOnItsWay() && (away > distance(t.vouched) || t.listens && !refusal && away+1 >= distance(t.vouched)):
		return false // Branches differ in length, and a box that answers in the target's name is nearer than the target.
	case ping.echoed:
		return fromLast && j.cutShort()
	}
	// Any one of these signs may come from a change of route or of the target. Two do not.
	signs := 0
	for _, sign := range [...]bool{
		fromLast,
		j.cutShort() || t.length == 0 && !j.flow.path.Reached() && (t.isNearer(j.answerTTL()) || refusal && fromLast),
		t.pings || t.listens && refusal,
	} {
		if sign {
			signs++
		}
	}
	return signs >= 2
}

// knownWall reports whether an answer to t's method looks like those of the site's firewall.
func (c *Core) knownWall(t *target, replyTTL uint8) bool {
	return t.role == watched && replyTTL != 0 && c.targets.walls[t.method] == replyTTL
}

// concludeChallenge acts on j's challenge, and reports whether j still has a path to give.
// A firewall that only closes one port is gone round. Any other is a fault like a silent drop.
func (c *Core) concludeChallenge(j *job) bool {
	t, ttl := j.flow.target, j.answerTTL()
	current := j.flow.usesMethod(t.method)
	told := j.twinsTell()
	walled := told > theTarget || told < theTarget && j.walled(c.now)
	if !walled {
		t.audit.noteBelieved(j)
	}
	switch {
	case !walled && told == unfinished:
		return true
	case !walled && (!j.isFirst() || !c.knownWall(t, ttl)):
		if j.meetsLookalike() {
			t.lookalike = lookalike{}
		}
		j.flow.lookalike = lookalike{}
		// A firewall answers at any TTL, so a trace that has not asked the hop before may have passed one.
		if ping := &j.challenge.rivals[0]; t.vouched == 0 || j.hops[j.end-1].probed() || ping.echoed && distance(ping.answerTTL) <= distance(ttl) {
			t.vouch(ttl, ping.echoed)
		}
		return true
	case c.surveying && t.rounds > 0: // It traces a silent target as far as it can.
	case told == branchWall:
	case j.isFirst(), told == portWall, current && told != fullWall && j.closesOnePort():
		if told == portWall {
			t.skirted = ttl
		}
		if current {
			c.passWall(j)
		}
		return false
	}
	if ttl == t.vouched && j.endsAtWall() {
		t.vouched = 0 // The ways back have changed.
	}
	if ttl == t.vouched {
		c.noteLookalike(j)
	} else {
		c.noteWall(j)
	}
	j.hops[j.end] = hop{state: silent}
	j.top, j.end = j.end, 0
	return true
}

func (c *Core) noteWall(j *job) {
	t := j.flow.target
	t.wall, t.wallProved, t.wallSeen, t.wallPost = j.answerTTL(), c.now, c.now, cmp.Or(j.post(), t.wallPost)
}

func (f *flow) usesMethod(method uint8) bool { return methodOf(f.key) == int(method) }

// closesOnePort reports whether a rival got through the very box that answered, and not by another branch.
func (j *job) closesOnePort() bool {
	forks := j.lastRouterHas(func(e *graph.Edge) bool { return e.Fan.Width > 1 })
	return slices.ContainsFunc(j.challenge.rivals[:], func(v rival) bool {
		return v.routers != 0 && j.sameWay(&v) && (!forks || j.fromLastRouter())
	})
}

// passWall moves t on from a method that a middlebox answers.
func (c *Core) passWall(j *job) {
	t, method := j.flow.target, j.flow.target.method
	if j.passed() && j.end <= siteWall && c.targets.walls[method] == 0 {
		c.targets.walls[method] = j.answerTTL()
		// Their challenges may have met routers with no replies to spare.
		for _, other := range c.targets.list {
			if other != t && other.role == watched && other.alive && other.method == method && other.length == j.end {
				other.searchAgain()
				c.queueTarget(other)
			}
		}
	}
	for i := len(t.flows) - 1; i >= 0; i-- {
		if f := t.flows[i]; f.usesMethod(method) && !f.dead() {
			c.retire(f)
		}
	}
	if len(t.flows) > 0 {
		// They are dead, and a search that the firewall answered would end them.
		c.noteWall(j)
	}
	t.alive, t.length, t.rtt = false, 0, 0
	t.walled |= 1 << method
	c.searchOn(t)
	c.queueTarget(t)
}
