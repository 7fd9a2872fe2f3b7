package agent

import (
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
)

// Shares of the rate for single checks and for filling holes.
const (
	checkShare = 0.03
	mendShare  = 0.03
)

// keeper keeps the paths of kept flows true.
type keeper struct {
	checks, mends           pace.Bucket
	checkCursor, mendCursor int
	rechecks                pace.Queue[recheck]
	repairs                 pace.Queue[repair]
	verifies                pace.Queue[*flow]
	// stopped holds flows that a lookalike has answered.
	stopped pace.Queue[*flow]
	// asked holds the last plan's Verify notes.
	asked map[verification]bool
	// movedAt is when some flow was last found or said to have moved.
	movedAt clock.Time
	ordered pace.Queue[*flow]
	// sprayFound says that some kept flows may cross a newly found per-packet balancer.
	sprayFound bool
}

// recheck is a check of a flow that shares a balancer with one that moved.
type recheck struct {
	flow  *flow
	ttl   int
	until clock.Time
}

// repair is a retrace that waits to start. If a check prompted it, seen is the
// answer at ttl, and earlier hops may be inferred.
type repair struct {
	flow *flow
	ttl  int
	seen hop
}

func (c *Core) checkPaths(elapsed time.Duration) {
	k, flows := &c.keeper, c.flows.list
	c.checkStopped()
	c.runRechecks()
	if len(flows) == 0 {
		return
	}
	// No flow is checked more than once in two seconds.
	rate := min(c.cfg.Rate*checkShare, float64(len(flows))/2)
	for k.checks.Fill(elapsed, rate, 1+rate/10); k.checks.Ready() && c.canMap(); k.checks.Take() {
		k.checkCursor = (k.checkCursor + 1) % len(flows)
		f := flows[k.checkCursor]
		n := c.pickHop(f)
		if n != nil && f.job == nil && c.spotCheck(f, n) {
			c.spendOnMapping()
		}
	}
	rate = c.cfg.Rate * mendShare
	if c.cold() {
		rate *= 4
	}
	for k.mends.Fill(elapsed, rate, 1+rate/10); k.mends.Ready(); k.mends.Take() {
		c.mendNext()
	}
}

// mendNext starts on the next flow, of a few, that has a hole to fill.
func (c *Core) mendNext() {
	const looks = 8
	k := &c.keeper
	for n := 0; n < looks && c.tracer.hasRoom() && c.canMap(); n++ {
		k.mendCursor = (k.mendCursor + 1) % len(c.flows.list)
		f := c.flows.list[k.mendCursor]
		if c.now < f.mendAt || f.job != nil || f.repairing || f.dead() || c.scatteredFrom(f) != 0 {
			continue
		}
		if wait := c.mendWait(f); wait > 0 {
			f.mendAt = c.now.Add(wait)
			continue
		}
		c.startMend(f)
		return
	}
}

// spotCheck checks a hop. A router that owes answers for holes gives checks only
// a few, but gives those first: until some flow is seen to move, none is doubted.
func (c *Core) spotCheck(f *flow, n *graph.Node) bool {
	const oneIn = 5
	h, interval := n.Host, c.hopInterval(n.Host)
	if c.canSpare(h) {
		return c.checkHop(f, n, interval, hopSlack)
	}
	turn := gate{own: c.staggered(&h.Checks, oneIn*interval)}
	if turn.wait(c.now) > 0 || !c.checkHop(f, n, interval, hopSlack+interval) {
		return false
	}
	turn.charge(c.now)
	return true
}

// pickHop picks a hop to check, most often one just past a balancer. Others get
// their turn because routes move too. It may pick none.
func (c *Core) pickHop(f *flow) *graph.Node {
	if len(f.path) < 2 {
		return nil
	}
	pick := f.path[1+c.rng.IntN(len(f.path)-1)]
	if c.rng.IntN(3) == 0 {
		return pick
	}
	forks := 0
	for near, far := range f.path.Links {
		if e := near.Edge(far); e != nil && e.Fan.Width > 1 {
			if forks++; c.rng.IntN(forks) == 0 {
				pick = far
			}
		}
	}
	return pick
}

// checkHop asks f's node n if its allowance and its ration permit, and reports whether it did.
func (c *Core) checkHop(f *flow, n *graph.Node, interval, slack time.Duration) bool {
	h := n.Host
	if n.End || n.Erratic() || f.doubted || f.retired || h.Allowance.Wait(c.now, interval, slack) > 0 || h.Ration.Wait(c.now, 0) > 0 {
		return false
	}
	if !c.clearToSend(f, n.TTL) {
		return false
	}
	h.Allowance.Charge(c.now, interval)
	if h.Ration.Ask(c.now) {
		c.launch(f, n.TTL, check)
	} else {
		c.launch(f, n.TTL, sounding)
	}
	return true
}

// settleCheck takes the reply to a check or a sounding, even one that comes too late to count.
func (c *Core) settleCheck(p *probe, r *reply) {
	f, ttl := p.flow, int(p.ttl)
	n, late := f.path.At(ttl), p.fate == lost
	if r.refused && !meets(n, r.from) {
		return // it did not get to its hop, and is lost as if it had been dropped
	}
	p.fate = unmeasured
	if late {
		c.noteSlowHop(r.rtt)
	}
	if n != nil && n.Host.Addr == r.from && !r.arrived && !r.refused {
		if c.noteRouterReply(n.Host, p, r); !late {
			p.fate, p.rtt = answered, r.rtt
		}
		return
	}
	if n == nil || n.Erratic() || r.refused || p.sent < f.movedAt || f.doubted && f.job != nil && p.sent < f.job.started {
		return
	}
	if f.doubted = true; r.arrived {
		c.queueRepair(repair{flow: f}) // only a trace's own answer is challenged
		return
	}
	seen := hop{state: measured, rtt: r.rtt, replyTTL: r.ttl, node: c.nodeOf(r, ttl, nil)}
	c.noteRouterReply(seen.node.Host, p, r)
	c.noteAsked(seen.node.Host, 1, true)
	c.queueRepair(repair{f, ttl, seen})
}

// judgeCheck takes the outcome of a check or a sounding, and reports whether it is a result.
// Answered or not, it is none unless the path that the cluster will hold is the one that it took.
func (c *Core) judgeCheck(p *probe) bool {
	f, ttl := p.flow, int(p.ttl)
	n := f.path.At(ttl)
	if n == nil || p.sent < f.movedAt || f.doubted {
		return false
	}
	heard := p.fate == answered
	if !heard && f.dead() {
		return p.purpose == check
	}
	n.Host.Ration.Weigh(c.now, p.sent, heard)
	if !heard && p.purpose == sounding {
		return false
	}
	c.noteAsked(n.Host, 1, heard)
	// A flow under investigation has another reason to miss replies.
	if heard || f.misses == 0 && !c.wanted(f) {
		c.judgeInference(f, ttl, heard)
	}
	return p.purpose == check
}

// judgeInference takes a check of a hop that may only have been inferred. If two
// go unanswered, the flow may have come by a silent router.
func (c *Core) judgeInference(f *flow, ttl int, heard bool) {
	bit := uint64(1) << ttl
	if f.inferred&bit == 0 {
		return
	}
	again := f.unheard&bit != 0
	switch c.noteHearing(f, ttl, f.path.At(ttl+1), heard); {
	case heard:
		f.inferred &^= bit
	case again:
		c.withdrawGuess(f, ttl)
	case !f.rechecking:
		f.rechecking = true
		c.keeper.rechecks.Push(recheck{f, ttl, c.now.Add(unsettledFor)})
	}
}

// watchReply retraces a flow whose replies have changed TTL or RTT for good.
func (c *Core) watchReply(f *flow, r *reply) {
	const oddReplies, leastShift, calmFor = 3, 2 * time.Millisecond, 20 * time.Second
	f.slowest = max(r.rtt, f.slowest-f.slowest/16)
	if f.usualReplyTTL == 0 {
		f.usualReplyTTL = r.ttl
	}
	shift := r.rtt - f.usualRTT
	if r.ttl == f.usualReplyTTL && shift.Abs() < leastShift+f.usualRTT/8 {
		f.odd, f.usualRTT = 0, f.usualRTT+shift/8
		return
	}
	if r.ttl != f.usualReplyTTL {
		f.odd++ // jitter cannot change a TTL, so two of these are enough
	}
	if f.odd++; f.odd < oddReplies {
		return
	}
	// A flow that is always odd is retraced only now and then.
	if f.odd = 0; c.now.Sub(f.promptedAt) > calmFor {
		f.usualRTT, f.usualReplyTTL, f.promptedAt = r.rtt, r.ttl, c.now
		c.queueRepair(repair{flow: f})
	}
}

// watchOutcome retraces a flow that dies, in case it has moved, and again when it revives.
func (c *Core) watchOutcome(f *flow, wasAnswered bool) {
	const retraceEvery = time.Minute
	wasDead := f.dead()
	if wasAnswered {
		f.misses = 0
	} else {
		f.misses = min(f.misses+1, deadAfter)
		f.target.audit.proxy.noteLoss(c.now)
	}
	if !wasDead && !f.dead() {
		if wasAnswered && f.sibling && !f.path.Reached() && f.promptedAt == 0 {
			f.promptedAt = c.now
			c.orderTrace(f, 0) // its first trace was unlucky
		}
		return
	}
	if !wasDead {
		f.diedAt = c.now
	}
	if since := c.now.Sub(f.promptedAt); since > retraceEvery || wasDead != f.dead() && since > retraceEvery/6 {
		f.promptedAt = c.now
		c.queueRepair(repair{flow: f})
	}
}

// recheckOthers queues a check of every flow that passes the place where f has
// just left its path.
func (c *Core) recheckOthers(f *flow, fork int) {
	const calmFor, worthFor = 10 * time.Second, 2 * time.Minute
	balancer, left := f.path.Before(fork), f.path.At(fork)
	if c.now.Sub(balancer.Stirred) < calmFor {
		return
	}
	balancer.Stirred = c.now
	for _, g := range c.flows.list {
		shares := g.path.At(int(balancer.TTL)) == balancer || left != nil && g.path.At(fork) == left
		if !shares || g == f || g.rechecking || c.now.Sub(g.movedAt) < calmFor/2 {
			continue
		}
		for ttl := int(balancer.TTL) + 1; ttl < len(g.path); ttl++ {
			if n := g.path[ttl]; n.Solid() && !n.End {
				g.rechecking = true
				c.keeper.rechecks.Push(recheck{g, ttl, c.now.Add(worthFor)})
				break
			}
		}
	}
}

// checkBranch checks the hop at ttl or, if its router has no reply to spare, a
// later one that can only be reached through it.
func (c *Core) checkBranch(f *flow, ttl int) bool {
	for n := f.path.At(ttl); n != nil; ttl++ {
		if c.checkHop(f, n, c.hopInterval(n.Host), hopSlack) {
			return true
		}
		far := f.path.At(ttl + 1)
		if far == nil || !far.OnlyAfter(n) {
			break
		}
		n = far
	}
	return false
}

func (c *Core) runRechecks() {
	q := &c.keeper.rechecks
	// Repairs that wait have a known change behind them, so they come first.
	for n := min(q.Len(), 16); n > 0 && c.canMap() && c.keeper.repairs.Len() == 0; n-- {
		r := q.Pop()
		switch {
		case r.flow.retired || r.flow.doubted || c.now > r.until:
		case c.checkBranch(r.flow, r.ttl):
			c.spendOnMapping()
		default:
			q.Push(r)
			continue
		}
		r.flow.rechecking = false
	}
}
