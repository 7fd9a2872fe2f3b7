package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A NAT or stateful filter forgets a TCP flow when a reset comes back, and then drops the replies to its
// other probes in flight. So while a SYN may be on its way to the target, nothing else is sent on its
// flow, unless two SYNs in flight together have lately both been answered by that target.

// inTransit is what a flow has on the wire, and what came back last.
type inTransit struct {
	// The last SYN that may reach the target left at synSent. Its reply is overdue at synDue, which is 0 once it has come.
	synSent, synDue clock.Time
	// hopsDue is when the replies to its hop probes are all overdue.
	hopsDue clock.Time
	// Until claimedUntil the flow is kept for a probe that already waits.
	claimedUntil clock.Time
	// deferred has a bit for each TTL whose probe waits.
	deferred uint64
	labels   replyLabels
	// quickest is nil unless its probes or replies are scattered.
	quickest *quickestWay
}

// overlap is what is known of SYNs that are in flight together to one target.
type overlap struct {
	passes bool
	// failures counts the tests in a row that got one answer.
	failures uint8
	// The test under way, if pair is set, has had this many answers. It ends at nextAt. Else the next may start then.
	answers uint8
	pair    *flow
	nextAt  clock.Time
	queued  bool
}

// turns holds the work that waits for a flow to be free.
type turns struct {
	deferred []deferredProbe
	untested pace.Queue[*target]
	// listeners wait for a test of their backlog.
	listeners pace.Queue[*target]
}

type deferredProbe struct {
	stream
	priority priority
}

// reaches reports whether a probe with the given TTL may get to the target.
func (f *flow) reaches(ttl uint8) bool {
	if f.path.Reached() {
		return ttl == 0 || int(ttl) >= len(f.path)-1
	}
	return ttl == 0 || int(ttl) >= f.target.length
}

// noteLaunch takes a TCP probe that has just left.
func (c *Core) noteLaunch(p *probe) {
	const unknownRTT = 400 * time.Millisecond
	f, rtt := p.flow, p.flow.slowest
	if f.synDue > c.now && p.purpose != pairing && f.target.length != 0 {
		c.wantOverlapTest(f.target)
	}
	if rtt == 0 {
		if rtt = f.target.rtt; rtt == 0 {
			rtt = unknownRTT
		}
	}
	if f.reaches(p.ttl) {
		f.synSent, f.synDue = p.sent, p.sent.Add(overdueAfter(rtt))
		return
	}
	if n := f.path.At(int(p.ttl)); n != nil && n.Host.Slowest != 0 {
		rtt = n.Host.Slowest
	}
	f.hopsDue = max(f.hopsDue, p.sent.Add(overdueAfter(rtt)))
}

// noteReturn frees p's flow if p was its last SYN.
func (f *flow) noteReturn(p *probe) {
	if p.sent == f.synSent && f.reaches(p.ttl) {
		f.synDue = 0
	}
}

// busy reports whether a gateway might drop the reply to a probe sent now, or one that is due, for the other's reset.
func (c *Core) busy(f *flow, ttl uint8) bool {
	o := &f.target.overlap
	if f.inquiry != nil && f.inquiry.due > c.now {
		return true
	}
	if c.outOfSlot(f, ttl) {
		return true
	}
	if o.passes {
		return false
	}
	if f.synDue > c.now {
		c.wantOverlapTest(f.target)
		return true
	}
	return f.reaches(ttl) && c.now.Add(f.usualRTT) < f.hopsDue
}

// clearToSend reports whether a measuring probe may leave now, without passing one that waits.
func (c *Core) clearToSend(f *flow, ttl uint8) bool {
	return f.claimedUntil <= c.now && !c.busy(f, ttl)
}

// awaitsTurn is for traces, which go first. They ask again what was lost, so they wait only once a test has failed.
func (c *Core) awaitsTurn(f *flow, ttl uint8) bool {
	if f.target.overlap.failures == 0 && !c.outOfSlot(f, ttl) || !c.busy(f, ttl) {
		return false
	}
	f.claimedUntil = c.now.Add(longestTick)
	return true
}

// deferUnlessClear is clearToSend, but sends the probe later if not now. Probes of one stream do not pile up.
func (c *Core) deferUnlessClear(s stream, p priority) bool {
	f := s.flow
	if c.clearToSend(f, s.ttl) {
		return true
	}
	f.claimedUntil = max(f.claimedUntil, c.now+1)
	c.postpone(s, p)
	return false
}

func (c *Core) postpone(s stream, p priority) {
	if f := s.flow; f.deferred>>s.ttl&1 == 0 {
		f.deferred |= 1 << s.ttl
		c.turns.deferred = append(c.turns.deferred, deferredProbe{s, p})
	}
}

// sendDeferred tries the deferred probes in the order that they came. Those that must still wait join the list again.
func (c *Core) sendDeferred() {
	q := &c.turns.deferred
	n := 0
	for waiting := len(*q); n < waiting && c.canSend(); n++ {
		d := (*q)[n]
		d.flow.deferred &^= 1 << d.ttl
		c.probeStream(d.stream, d.priority)
	}
	*q = slices.Delete(*q, 0, n)
}

func (c *Core) wantOverlapTest(t *target) {
	if o := &t.overlap; !o.queued && c.now >= o.nextAt && !c.surveying {
		o.queued = true
		c.turns.untested.Push(t)
	}
}

// testOverlaps sends two SYNs together, on a flow of their own, to each target whose last test is old.
func (c *Core) testOverlaps() {
	for q := &c.turns.untested; q.Len() > 0 && c.canSend(); {
		t := q.Pop()
		o := &t.overlap
		if o.queued = false; o.pair != nil {
			c.endOverlapTest(o)
		}
		toll := c.targetToll(t, t.host, tracePriority)
		if c.now < o.nextAt || t.dropped || t.rationed || methods[t.method].proto != evidence.TCP ||
			toll.allowance.Wait(c.now, toll.interval, toll.slack) > 0 {
			continue
		}
		o.pair, o.answers, o.nextAt = c.newFlowBy(t, t.method), 0, c.now.Add(timeoutFor(t.rtt))
		for range 2 {
			toll.allowance.Charge(c.now, toll.interval)
			c.launch(o.pair, 0, pairing)
		}
	}
}

func (c *Core) settleOverlapTest(p *probe) {
	if o := &p.flow.target.overlap; o.pair == p.flow {
		if o.answers++; o.answers == 2 {
			c.endOverlapTest(o)
		}
	}
}

// endOverlapTest repeats a failed test at once, since it may have met plain loss, and then ever less often.
func (c *Core) endOverlapTest(o *overlap) {
	// A gateway may start to keep state at any time.
	const passLasts = 5 * time.Second
	const conclusive, mostFailures = 3, 9
	o.pair, o.nextAt = nil, c.now.Add(passLasts)
	switch o.answers {
	case 2:
		o.passes, o.failures = true, 0
	case 1:
		if o.failures, o.nextAt = min(o.failures+1, mostFailures), c.now; o.failures >= conclusive {
			o.passes, o.nextAt = false, c.now.Add(time.Second<<(o.failures-conclusive))
		}
	}
}
