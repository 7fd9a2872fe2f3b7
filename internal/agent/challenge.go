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
	// realPortStopped is when one that passes other probes last refused port 443.
	realPortStopped clock.Time
	// skirted is the reply TTL of one that closes only some ports.
	skirted   uint8
	lookalike lookalike
	audit     audit
	probation probation
	// smallFrom has a bit for each distance from which a small probe was answered. padWall is the reply TTL of a firewall that resets padded ones.
	smallFrom uint64
	padWall   uint8
	// vouchedAt is when a TCP flow last got an answer that was in no doubt, and overtakenAt when one that has had such was refused from nearer.
	vouchedAt, overtakenAt clock.Time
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
		id.vouched, id.probation = replyTTL, probation{}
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

// trustedRTT lets no refusal shorten f's round trip until it has passed its challenge.
// The cluster would take a firewall's for the usual one, and then its removal for a longer route.
func (f *flow) trustedRTT(now clock.Time, r *reply) time.Duration {
	t := f.target
	if f.key.Proto != evidence.TCP {
		return r.rtt
	}
	t.reviewProbation(f, r.ttl)
	switch f.undoubted = r.accepted || !t.isNearer(r.ttl); {
	case f.undoubted:
		f.vouchedRTT, t.vouchedAt = f.usualRTT, now
	case f.vouchedRTT != 0:
		t.overtakenAt = now
		return max(r.rtt, f.vouchedRTT)
	}
	return r.rtt
}

// challenge tests whether the answer that ended a trace was the target's own, by probes of two other methods.
type challenge struct {
	round  uint8
	asked  clock.Time
	rivals [2]rival
	// upheld says that the target has answered the ping from the same TTL.
	upheld bool
	twinTest
	twinsDone bool
	realPort  realPortTest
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
	echoed, accepted                 bool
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
	ch := &j.challenge
	// Port 443 may spare it the twins, and they may show a need for that.
	ch.twinsDone = ch.twinsDone || (ch.upheld || c.runRivals(j)) && (ch.twins != nil || c.runRealPort(j)) && c.runTwins(j)
	ch.realPort.byLastRouter = ch.realPort.byLastRouter || ch.twinsDone && j.asksLastRouters(c.now)
	return ch.twinsDone && c.runRealPort(j)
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
	if j.flow.job != j {
		return
	}
	j.hearRealPort(p, r)
	for i := range j.challenge.rivals {
		if v := &j.challenge.rivals[i]; v.flow == p.flow {
			v.hear(j, p, r)
			j.challenge.upheld = j.challenge.upheld || i == 0 && ttl == j.end && r.arrived && !r.byError
			c.tracer.rosterOf(j).Set(j.slot, 0)
		}
	}
}

func (v *rival) hear(j *job, p *probe, r *reply) {
	switch {
	case r.refused:
		v.refusedTTL = r.ttl
	case r.arrived:
		v.answerTTL, v.echoed = r.ttl, v.echoed || v.flow.key.Proto == evidence.ICMP && !r.byError
		v.accepted = r.accepted
	case int(p.ttl) < j.end:
		v.before, v.beforeTTL = r.from, r.ttl
	case r.from != p.flow.key.Dst:
		v.routers |= 1 << p.ttl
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
	// A firewall that is known to be the last router needs no such doubt, though this trace has not heard that router.
	slack := 0
	if known := t.isWall(now, j.answerTTL()) && t.wallPost == (post{hop: j.end}); !j.isFirst() && !fromLast && !known {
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
// A firewall that spares real traffic is gone round. Any other is a fault like a silent drop.
func (c *Core) concludeChallenge(j *job) bool {
	t, ttl := j.flow.target, j.answerTTL()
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
			j.vouchForAnswer(c.now)
		} else if ping.echoed && j.refusedEarly(c.now) && t.isNearer(ttl) {
			// Nor does it show a shorter way back, or that firewall's removal would pass for a longer one.
			j.hops[j.end].replyTTL = t.vouched
		}
		return true
	case c.surveying && t.rounds > 0: // It traces a silent target as far as it can.
	case c.mayAlwaysHaveStood(j):
		if j.kind == retrace {
			c.retire(j.flow)
		}
		return false
	case told == branchWall, j.sparesOthers(c.now) && c.stopsRealTraffic(j):
	case j.isFirst(), j.sparesOthers(c.now):
		if told == portWall {
			t.skirted = ttl
		}
		if j.flow.usesMethod(t.method) {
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

// sparesOthers reports whether j ended at a firewall that lets another method through.
func (j *job) sparesOthers(now clock.Time) bool {
	told := j.twinsTell()
	return told == portWall || told < theTarget && j.flow.usesMethod(j.flow.target.method) && j.walled(now) && j.closesOnePort()
}

func (j *job) closesOnePort() bool {
	return slices.ContainsFunc(j.challenge.rivals[:], j.gotThrough) || slices.ContainsFunc(j.challenge.realPort.rivals, j.gotThrough)
}

// gotThrough reports whether a rival passed the very box that answered, and not by another branch.
func (j *job) gotThrough(v rival) bool {
	forks := func(e *graph.Edge) bool { return e.Fan.Width > 1 }
	return v.routers != 0 && j.sameWay(&v) && (j.fromLastRouter() || !j.lastRouterHas(forks))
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
