package agent

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A probe is reported once its timeout has passed, whether or not it was
// answered. Reporting replies sooner would make every recent window look clean.
const (
	maxTimeout = 5 * time.Second
	// stretchLasts is how long one late reply lengthens the timeout of all flows.
	// By then the slow flows have learnt their own.
	stretchLasts = 10 * time.Second
	// witnessSlack lets a witness wait for a tick, and be a little slow itself.
	witnessSlack = 45 * time.Millisecond
)

// overdueAfter is when a reply is missed, on a flow whose slowest have taken rtt.
func overdueAfter(rtt time.Duration) time.Duration { return rtt + rtt/8 + 25*time.Millisecond }

// timeoutFor leaves time to miss the reply, and for a witness to come back.
func timeoutFor(rtt time.Duration) time.Duration {
	return min(overdueAfter(rtt)+rtt+witnessSlack, patientTimeout(rtt))
}

// hopTimeoutFor needs no time for a witness, but routers answer less evenly than they forward.
func hopTimeoutFor(rtt time.Duration) time.Duration {
	return min(rtt+rtt/4+150*time.Millisecond, maxTimeout)
}

// patientTimeout is for a loss that no later reply bears out.
func patientTimeout(rtt time.Duration) time.Duration {
	return max(500*time.Millisecond, min(rtt+rtt/2+400*time.Millisecond, maxTimeout))
}

// expectation is when the reply to a probe will be missed.
type expectation struct {
	number uint64
	by     clock.Time
}

// outcomes turns probes whose time is up into records.
type outcomes struct {
	// overdue numbers the probes that wait longer than the least timeout.
	overdue []uint64
	// expected lists the probes that may yet need a witness. It is next gone through at expectAt.
	expected     []expectation
	expectAt     clock.Time
	stretch      time.Duration
	stretchUntil clock.Time
	// least was the least timeout when probes were last collected, at collectedAt.
	least       time.Duration
	collectedAt clock.Time

	// The rest is scratch for the batch being built.
	replies []timedReply
	touched []*flow
	rtts    []time.Duration
	counts  []int32
}

type timedReply struct {
	record int32
	rtt    time.Duration
}

func (c *Core) noteLateReply(f *flow, rtt time.Duration) {
	o := &c.outcomes
	f.slowest = max(f.slowest, rtt)
	if c.now > o.stretchUntil {
		o.stretch = 0
	}
	o.stretch, o.stretchUntil = max(o.stretch, patientTimeout(rtt)), c.now.Add(stretchLasts)
}

// mayBeLate reports whether p is unanswered on a flow that has said nothing since, and is not
// known to be dead. Until a reply comes, a long added delay looks just like loss.
func (p *probe) mayBeLate() bool {
	return p.fate == awaited && p.flow.heard <= p.sent && !p.flow.dead()
}

// sendWitnesses follows each probe that may be late with another, whose answer
// lets an ordinary loss be reported on time. Witnesses are not results.
func (c *Core) sendWitnesses() {
	const every = 10 * time.Millisecond
	in, o := &c.inflight, &c.outcomes
	if c.now < o.expectAt {
		return
	}
	o.expectAt = c.now.Add(every)
	c.testBacklogs()
	o.expected = slices.DeleteFunc(o.expected, func(e expectation) bool {
		switch {
		case e.by > c.now:
			return false
		case !in.holds(e.number) || !in.at(e.number).mayBeLate():
			return true
		case !c.canSend() || c.busy(in.at(e.number).flow, 0):
			return false
		}
		c.sendWitness(in.at(e.number))
		return true
	})
}

func (c *Core) sendWitness(p *probe) {
	f := p.flow
	if f.witnessAt >= p.sent || f.retired {
		return
	}
	own := c.targetToll(f.target, f.target.host, tracePriority)
	if g := (gate{own: own, spacing: toll{&f.target.spacing, own.interval, longestTick}, payer: f.payer()}); g.wait(c.now) == 0 {
		if g.charge(c.now); g.payer != nil {
			g.payer.Ration.Ask(c.now)
		}
		f.witnessAt = c.now
		c.inquire(p)
		c.launch(f, 0, witness)
	}
}

// collect adds a record for each flow with probes whose time is up.
func (c *Core) collect(b *evidence.Batch) {
	o, in := &c.outcomes, &c.inflight
	least := timeoutFor(0)
	if c.now <= o.stretchUntil {
		least = o.stretch
	}
	o.least, o.collectedAt = least, c.now
	o.overdue = slices.DeleteFunc(o.overdue, func(n uint64) bool { return c.judge(b, in.at(n), least) })
	end := in.judged
	for ; end < in.next && c.now.Sub(in.at(end).sent) >= least; end++ {
		c.warmth += in.at(end).flow.warmth()
	}
	for ; in.judged < end; in.judged++ {
		if !c.judge(b, in.at(in.judged), least) {
			o.overdue = append(o.overdue, in.judged)
		}
	}
	o.attachRTTs(b)
}

// judge reports p if its time is up, and says whether it is done with.
func (c *Core) judge(b *evidence.Batch, p *probe, least time.Duration) bool {
	measures := p.purpose == endToEnd || p.purpose == check || p.purpose == sounding
	if !measures || p.excuse != 0 || p.fate == unmeasured || p.flow.retired {
		c.account.book(p)
		return true
	}
	if c.now.Sub(p.sent) < max(least, c.timeout(p)) {
		return false
	}
	if c.record(b, p) {
		c.account.Reported++
	} else {
		c.account.book(p)
	}
	return true
}

// record takes the outcome of a probe whose time is up, and reports whether it is a result.
func (c *Core) record(b *evidence.Batch, p *probe) bool {
	f := p.flow
	if p.fate == awaited {
		p.fate = lost
	}
	if p.ttl == 0 && f.rationed() && !f.dead() {
		ration := &f.target.host.Ration
		excused := p.fate == lost && f.mayMeetLooseLimit() && ration.Excuse(c.now, p.sent)
		if ration.Weigh(c.now, p.sent, p.fate == answered); excused {
			return false
		}
	}
	switch {
	case p.ttl == 0 && (p.purpose == sounding || p.balked()), p.excusedByMTU(), f.oneWay != nil && f.target.absence.excuses(p):
		return false
	case p.ttl == 0 && c.unwatched(f):
		c.watchOutcome(f, p.fate == answered)
		return false
	case p.isCheck():
		if !c.judgeCheck(p) {
			return false
		}
		b.Probes = append(b.Probes, evidence.Probes{Flow: f.ref, TTL: p.ttl})
		c.outcomes.add(b, len(b.Probes)-1, p)
		return true
	case f.oneWay != nil:
		c.judgeOneWay(b, p)
	default:
		c.outcomes.add(b, c.outcomes.recordOf(b, f), p)
	}
	c.watchOutcome(f, p.fate == answered)
	return true
}

// timeout is the same for answered and lost probes, unless a loss may yet be a delay.
func (c *Core) timeout(p *probe) time.Duration {
	switch f := p.flow; {
	case p.isCheck() && p.fate == awaited && c.inflight.heard <= p.sent:
		return patientTimeout(c.hopRTT(p))
	case p.isCheck(), p.purpose == sounding, !p.mayBeLate():
		return c.answeredTimeout(p)
	case f.misses == 0:
		return maxTimeout
	default:
		return patientTimeout(f.slowest)
	}
}

// answeredTimeout is the timeout that p has if it is answered.
func (c *Core) answeredTimeout(p *probe) time.Duration {
	if p.isCheck() {
		return hopTimeoutFor(c.hopRTT(p))
	}
	return timeoutFor(p.flow.slowest)
}

// hopRTT is the longest that the reply to a check should take.
func (c *Core) hopRTT(p *probe) time.Duration {
	rtt := p.flow.slowest
	if n := p.flow.path.At(int(p.ttl)); n != nil {
		rtt = max(rtt, n.Host.Slowest)
	}
	if c.now < c.tracer.slowHopUntil {
		rtt = max(rtt, c.tracer.slowHop)
	}
	return rtt
}

// recordOf returns the index of f's end-to-end record, adding one if need be.
func (o *outcomes) recordOf(b *evidence.Batch, f *flow) int {
	if f.record == 0 {
		b.Probes = append(b.Probes, evidence.Probes{Flow: f.ref, OneWay: f.oneWay != nil})
		f.record, o.touched = int32(len(b.Probes)), append(o.touched, f)
	}
	return int(f.record) - 1
}

func (o *outcomes) add(b *evidence.Batch, record int, p *probe) {
	r := &b.Probes[record]
	r.Sent++
	r.Time = max(r.Time, p.sent)
	if p.fate == answered {
		o.replies = append(o.replies, timedReply{int32(record), p.rtt})
	} else {
		p.lostOn.count(r)
	}
}

// attachRTTs carves every record's RTTs out of one reused array.
func (o *outcomes) attachRTTs(b *evidence.Batch) {
	o.counts = append(o.counts[:0], make([]int32, len(b.Probes))...)
	for _, r := range o.replies {
		o.counts[r.record]++
	}
	o.rtts = slices.Grow(o.rtts[:0], len(o.replies))
	free := o.rtts[:len(o.replies)]
	for i, n := range o.counts {
		b.Probes[i].RTTs, free = free[:0:n], free[n:]
	}
	for _, r := range o.replies {
		b.Probes[r.record].RTTs = append(b.Probes[r.record].RTTs, r.rtt)
	}
	for _, f := range o.touched {
		f.record = 0
	}
	o.replies, o.touched = o.replies[:0], o.touched[:0]
}
