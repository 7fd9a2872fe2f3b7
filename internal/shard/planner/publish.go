package planner

import (
	"time"

	"hopscope/internal/model/plan"
)

// restateEvery is the least time between two requests that an agent restate its flows.
const restateEvery = 30 * time.Second

// publication is an agent's plan. It is never changed once it is published.
type publication struct {
	incarnation uint64
	ousted      []uint64
	plan.Update
}

// Plan returns the parts of an agent's plan that differ from those it has. The
// caller must not change them. It is safe to call at any time, from any goroutine.
func (p *Planner) Plan(agent string, incarnation uint64, have plan.Versions) plan.Update {
	pub := p.current(agent)
	var u plan.Update
	if pub == nil {
		return u
	}
	bans := p.bans()
	// Targets go only with the leases on them, and refs mean nothing to another incarnation.
	if pub.incarnation != incarnation {
		return plan.Update{Assignment: bans.forUnplanned(pub.Assignment, have.Assignment), Focus: pub.recall(incarnation, have.Focus)}
	}
	if bans.mark(pub.Assignment.Version) != have.Assignment {
		u.Assignment = bans.on(*pub.Assignment)
	}
	if pub.Coverage.Version != have.Coverage {
		u.Coverage = pub.Coverage
	}
	if pub.Focus.Version != have.Focus {
		u.Focus = pub.Focus
	}
	return u
}

// Restate asks an agent for its flows' definitions and paths again.
func (p *Planner) Restate(agent string, incarnation uint64) {
	if a := p.byName[agent]; a != nil && a.Incarnation == incarnation && p.LastCut.Sub(a.Restate) >= restateEvery {
		a.Restate = p.LastCut
		p.publishFocus(a)
	}
}

func (p *Planner) current(agent string) *publication {
	value, _ := p.published.Load(agent)
	pub, _ := value.(*publication)
	return pub
}

func (p *Planner) publish(a *agent) {
	pub := &publication{incarnation: a.Incarnation, ousted: a.Ousted, Update: plan.Update{Coverage: p.coverage(a), Focus: a.focus()}}
	if old := p.current(a.Name); old != nil && !a.Reissue {
		pub.Assignment = old.Assignment
	} else {
		pub.Assignment, a.Reissue = p.assignment(a), false
	}
	p.published.Store(a.Name, pub)
}

func (p *Planner) publishFocus(a *agent) {
	if old := p.current(a.Name); old != nil && old.incarnation == a.Incarnation {
		pub := *old
		pub.Focus = a.focus()
		p.published.Store(a.Name, &pub)
	}
}

func (p *Planner) assignment(a *agent) *plan.Assignment {
	part := &plan.Assignment{Targets: a.Targets, Peers: a.Peers, Fleet: a.Callers}
	part.Version = plan.Digest(plan.Update{Assignment: part})
	return p.bans().on(*part)
}

func (p *Planner) coverage(a *agent) *plan.Coverage {
	part := &plan.Coverage{
		Rates:       make([]plan.FlowRate, len(a.Flows)),
		NewFlowRate: a.Hello.Rate * steadyShare / float64(max(len(a.Flows), slots(a.Hello.Rate))),
		Leases:      make([]plan.Lease, 0, len(a.Leases)),
		Notes:       a.Notes,
		HopRate:     hopRate,
		SilentRate:  fleetSilentRate / float64(a.Fleet),
		TargetRate:  steadyCap / 2 / float64(a.Fleet),
	}
	for i, f := range a.Flows {
		part.Rates[i] = plan.FlowRate{Flow: a.Refs[i], Rate: f.Rate}
	}
	for _, l := range a.Leases {
		if l.Want > 0 {
			part.Leases = append(part.Leases, plan.Lease{Addr: p.Buckets.All[l.Of].addr(), Rate: l.Rate})
		}
	}
	part.Version = plan.Digest(plan.Update{Coverage: part})
	return part
}

func (a *agent) focus() *plan.Focus {
	part := &plan.Focus{Orders: a.Orders, Extra: a.Extra, Restate: a.Restate}
	if a.Hello.Pins {
		part.Pins, part.Loans = a.Pins, a.Loans
	}
	part.Version = plan.Digest(plan.Update{Focus: part})
	return part
}
