package agent

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// In a borrowed flow one agent sends with another's address, and that one hears the replies. Neither judges a probe:
// each reports its packets and the time that the list covers, and the cluster joins the two. See docs/borrowing.md.

// loan is this agent's part in one borrowed flow.
type loan struct {
	plan.Loan
	// record gathers what the next batch will say.
	record evidence.LoanRecord
	// mark is on each of its probes. It is never 0, nor a port that probes leave from.
	mark uint16
	sender
	// own is the listener's own flow with that tuple. A test has none.
	own *flow
}

type loans struct {
	list []*loan
	// slots holds the own flows that must keep to a slot.
	slots []slot
}

// setLoans takes the loans of the plan in force.
func (c *Core) setLoans(orders []plan.Loan) {
	before := c.loans.list
	c.loans.list = nil
	for _, order := range orders[:min(len(orders), evidence.MaxLoans)] {
		at := slices.IndexFunc(before, func(l *loan) bool { return l.ID == order.ID && l.Flow == order.Flow && l.Sends == order.Sends })
		var l *loan
		if at >= 0 {
			l = before[at]
			before = slices.Delete(before, at, at+1)
		} else {
			l = &loan{Loan: order, record: evidence.LoanRecord{ID: order.ID, From: c.departure()}}
			l.mark, l.hops = 1+uint16(l.subject()%(FirstPort-1)), order.Hops
			c.report.pressing = c.report.pressing || !order.Test
		}
		if order.Round != l.Round {
			l.hops = order.Hops
		}
		l.Loan, c.loans.list = order, append(c.loans.list, l)
		if at < 0 && order.Sends {
			c.startSending(l)
		}
	}
	c.reviewLoans()
}

// reviewLoans refuses, for good, the loans that the agent may not or no longer take part in.
func (c *Core) reviewLoans() {
	for _, l := range c.loans.list {
		sound := l.Flow.Validate() == nil && c.mayProbe(l.Flow.Dst)
		if !sound || l.Sends && !c.maySend(l) || !l.Sends && !c.mayListen(l) {
			l.record.Refused = true
		}
	}
}

// note adds a packet to the record. If there is no room, the record covers nothing up to then.
func (l *loan) note(p evidence.LoanPacket) {
	if r := &l.record; len(r.Packets) < evidence.MaxLoanPackets {
		r.Packets = append(r.Packets, p)
	} else {
		r.Packets, r.From = nil, max(r.From, p.At+1)
	}
}

// void takes a span of time out of what the loan's records cover.
func (l *loan) void(from, until clock.Time) {
	r := &l.record
	if from < r.From && (r.Void == 0 || from < r.Void) {
		r.Void = from
	}
	r.From = max(r.From, until)
}

// voidLoans follows a stall, or a drop inside the host.
func (c *Core) voidLoans(since clock.Time) {
	for _, l := range c.loans.list {
		l.void(since, c.departure())
	}
}

// reportLoans covers the time up to the last tick, since packets that came later may not have been read.
func (c *Core) reportLoans(b *evidence.Batch) {
	c.reviewLoans()
	for _, l := range c.loans.list {
		r := l.record
		r.Until, r.Slotted = c.now, c.keepSlot(l)
		b.Loans = append(b.Loans, r)
		l.record = evidence.LoanRecord{ID: r.ID, From: max(r.From, r.Until), Refused: r.Refused}
	}
	c.loans.slots = slices.DeleteFunc(c.loans.slots, func(s slot) bool { return c.now > s.until })
}
