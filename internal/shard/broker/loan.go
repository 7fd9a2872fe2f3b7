package broker

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
)

const (
	// A loan ends when an agent has not reported on it for patience, or its probes have gone unanswered for so long.
	patience = 5 * time.Second
	// firstReplyWithin is less, so that another sender can be tried soon.
	firstReplyWithin = 3 * time.Second
	// firstPatience allows for an order's way to an agent and back, which is long on a busy cluster.
	firstPatience = 15 * time.Second
	// leastRate lets a loan with no rate be traced, and show that it is answered.
	leastRate = 8
	// firstSlotAfter is about when a sender gets its order.
	firstSlotAfter = time.Second
)

// Loan is one borrowed flow.
type Loan struct {
	ID               uint64
	Flow             evidence.Flow
	Test             bool
	Sender, Listener Party
	Port             uint16
	// Want is the rate wished for, and Leased what the shards hold of it.
	Want, Leased float32
	// Slotted is the listener's word. There are only two slots, so a Second borrow of one flow then ends.
	Slotted, Second bool
	// Epoch is a time at which the sender's slot starts.
	Epoch clock.Time
	// Answered is when a reply was last matched, or else when the sender first reported.
	Answered clock.Time
	Ended    seam.BorrowEnd
	Join
	Trace Trace
}

// Party is one of a loan's agents.
type Party struct {
	Agent, Site string
	Shard       int
	// Ordered is when it was first told its part, and Heard when it last reported, or 0.
	Ordered, Heard clock.Time
	// Incarnation and Offset are those of its last report.
	Incarnation uint64
	Offset      time.Duration
}

func (p *Party) gone(now clock.Time) bool {
	if p.Heard == 0 {
		return p.Ordered != 0 && now.Sub(p.Ordered) > firstPatience
	}
	return now.Sub(p.Heard) > patience
}

func newLoan(id uint64, flow evidence.Flow, sender, listener planner.Host, now clock.Time) Loan {
	return Loan{
		ID: id, Flow: flow, Port: listener.ReflectPort, Epoch: now.Add(firstSlotAfter),
		Sender:   Party{Agent: sender.Name, Site: sender.Site, Shard: sender.Shard},
		Listener: Party{Agent: listener.Name, Site: listener.Site, Shard: listener.Shard, Ordered: now},
	}
}

func (l *Loan) end(why seam.BorrowEnd) { l.Ended, l.Join = why, Join{Held: l.Held} }

// take adds one agent's record.
func (l *Loan) take(n *planner.LoanNews, now clock.Time) {
	p := &l.Listener
	if n.Agent == l.Sender.Agent {
		p = &l.Sender
	}
	switch {
	case n.Agent != p.Agent:
		return
	case p.Heard != 0 && p.Incarnation != n.Incarnation:
		l.end(seam.AgentGone) // Its clock and its probe ids have started afresh.
	case n.Refused || n.Slotted && l.Second:
		l.end(seam.Refused)
	case p == &l.Sender:
		if l.addSent(&n.LoanRecord); p.Heard == 0 {
			l.Answered = now
		}
	default:
		if l.addHeard(&n.LoanRecord); p.Heard == 0 {
			l.Sender.Ordered = now
		}
		l.Slotted = n.Slotted
	}
	p.Heard, p.Incarnation, p.Offset = now, n.Incarnation, n.Offset
}

// settle returns what the records so far have shown, and that was not returned before.
func (l *Loan) settle(now clock.Time) seam.Borrowed {
	news := seam.Borrowed{Agent: l.Sender.Agent, Site: l.Sender.Site}
	if l.Ended == 0 {
		if l.match(l.Sender.Offset-l.Listener.Offset, l.Slotted) {
			l.Answered = now
		}
		news.Flow = l.settleTrace(now)
		news.Counts = l.count(l.Sender.Offset)
		if l.Sender.gone(now) || l.Listener.gone(now) {
			l.end(seam.AgentGone)
		} else if silence := min(l.Sender.Heard, l.Listener.Heard).Sub(l.Answered); silence > patience || !l.Timed && silence > firstReplyWithin {
			l.end(seam.Unanswered)
		}
	}
	news.Held, news.Ended = l.Held, l.Ended
	return news
}

func (l *Loan) direct(t *planner.Terms) {
	part := plan.Loan{ID: l.ID, Flow: l.Flow, Test: l.Test, Epoch: l.Epoch.Add(plan.SlotPeriod / 2)}
	give := func(p *Party) {
		t.Parts[p.Shard].Loans = append(t.Parts[p.Shard].Loans, planner.Loan{Agent: p.Agent, Loan: part})
	}
	if !l.Test {
		t.Calls = append(t.Calls, planner.LoanCall{ID: l.ID, Target: l.Flow.Dst, Rate: l.Want})
	}
	if give(&l.Listener); l.Sender.Ordered == 0 {
		return
	}
	part.Sends, part.Port, part.Slotted, part.Epoch = true, l.Port, l.Slotted, l.Epoch
	if part.Rate, part.Hops, part.Round = min(l.Leased, l.Want), l.Trace.Asked, l.Trace.Round; l.Test {
		part.Rate = l.Want // A reflector has no cap.
	}
	give(&l.Sender)
}
