package agent

import (
	"fmt"
	"time"

	"hopscope/internal/model/clock"
)

// A probe is left out only for when it was sent, never for what became of it. Losses
// wait longer than answers to be reported, so any rule that looked at fates would hide them.

// Account says what became of every probe that left. Sent is the sum of the other fields.
type Account struct {
	Sent uint64 `json:"sent"`
	// Reported probes are in the batches' probe records.
	Reported uint64 `json:"reported"`
	// Tracing probes mapped paths. Those that made a trace's hops are results too.
	Tracing uint64 `json:"tracing"`
	// Auxiliary probes tested a reply limit, a gateway, an alias, or whether a loss was a delay.
	Auxiliary uint64 `json:"auxiliary"`
	// Borrowed probes bore another agent's address, so their replies went there.
	Borrowed uint64 `json:"borrowed,omitempty"`
	// Stalled and Overrun probes were in flight when the agent stalled, or its host dropped packets.
	Stalled uint64 `json:"left_out_for_stalls"`
	Overrun uint64 `json:"left_out_for_drops"`
	// Unplaced probes were of a flow that was retired or had moved, or their replies were ambiguous.
	Unplaced uint64 `json:"unplaced"`
	// Waiting probes have no outcome yet.
	Waiting uint64 `json:"waiting"`
}

// Add adds another agent's account to a.
func (a *Account) Add(b Account) {
	*a = Account{
		a.Sent + b.Sent, a.Reported + b.Reported, a.Tracing + b.Tracing, a.Auxiliary + b.Auxiliary, a.Borrowed + b.Borrowed,
		a.Stalled + b.Stalled, a.Overrun + b.Overrun, a.Unplaced + b.Unplaced, a.Waiting + b.Waiting,
	}
}

// Account accounts for the probes sent so far.
func (c *Core) Account() Account {
	a := c.account
	a.Sent, a.Waiting = c.Sent(), c.inflight.next-c.inflight.judged+uint64(len(c.outcomes.overdue))
	for _, f := range c.flows.list {
		if f.oneWay != nil {
			a.Reported, a.Waiting = a.Reported-uint64(f.oneWay.held), a.Waiting+uint64(f.oneWay.held)
		}
	}
	return a
}

// book enters a probe that is done with and is no result.
func (a *Account) book(p *probe) {
	switch {
	case p.purpose == mapping:
		a.Tracing++
	case p.purpose != endToEnd && p.purpose != check:
		a.Auxiliary++
	case p.excuse == stalled:
		a.Stalled++
	case p.excuse == overrun:
		a.Overrun++
	default:
		a.Unplaced++
	}
}

// excuse is why a probe is left out, whatever its fate.
type excuse uint8

const (
	stalled excuse = iota + 1
	overrun
	renumbered
)

// dropsNoticedWithin is how long ago a drop may have happened when a network reports it.
const dropsNoticedWithin = 500 * time.Millisecond

// Discard leaves out the probes whose replies this host may have dropped. Call it when it has dropped packets.
func (c *Core) Discard() { c.leaveOut(c.now.Add(-dropsNoticedWithin), overrun) }

// leaveOut excuses every probe whose reply may have been due after since. Those that
// would have been reported by now, had they been answered, stay: their answered fellows have been.
func (c *Core) leaveOut(since clock.Time, why excuse) {
	c.voidLoans(since)
	in, o := &c.inflight, &c.outcomes
	leave := func(p *probe) {
		wait := c.answeredTimeout(p)
		if p.excuse == 0 && p.sent.Add(wait) > since && p.sent.Add(max(wait, o.least)) > o.collectedAt {
			p.excuse = why
		}
	}
	for _, n := range o.overdue {
		leave(in.at(n))
	}
	for n := in.judged; n < in.next; n++ {
		leave(in.at(n))
	}
}

// String lists the fields that are not 0.
func (a Account) String() string {
	text := fmt.Sprint(a.Sent, " sent")
	for _, part := range []struct {
		n    uint64
		what string
	}{
		{a.Reported, "reported"}, {a.Tracing, "for traces"}, {a.Auxiliary, "auxiliary"}, {a.Borrowed, "with borrowed sources"},
		{a.Stalled, "left out for stalls"},
		{a.Overrun, "left out for the host's drops"}, {a.Unplaced, "on flows that moved or ended"}, {a.Waiting, "waiting"},
	} {
		if part.n > 0 {
			text += fmt.Sprint(", ", part.n, " ", part.what)
		}
	}
	return text
}
