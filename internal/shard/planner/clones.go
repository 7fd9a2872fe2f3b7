package planner

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// Two agents may run under one name, and only one can be planned. The later start keeps the plan while it is heard.

const (
	// An ousted start gets the plan back once the name's holder has measured nothing for cloneWaits.
	cloneWaits = 5 * time.Second
	mostOusted = 8
)

// yieldsTo reports whether another start may have the plan, by a batch that was measured at a time.
func (a *agent) yieldsTo(incarnation uint64, at clock.Time) bool {
	return !slices.Contains(a.Ousted, incarnation) || at.Sub(a.Newest) > cloneWaits
}

// passTo gives the name to another start. One that has yet to measure may be the later, and so is not held off.
func (a *agent) passTo(incarnation uint64) {
	ousted := slices.DeleteFunc(slices.Clone(a.Ousted), func(o uint64) bool { return o == incarnation })
	if a.Measuring {
		ousted = append(ousted[max(0, len(ousted)+1-mostOusted):], a.Incarnation)
	}
	a.Ousted, a.Measuring = ousted, false
	a.Incarnation, a.Orders, a.Loans, a.Restate = incarnation, nil, nil, 0
}

// recall ends the orders that an ousted start still has, which it would obey for as long as the cluster answers.
func (pub *publication) recall(incarnation, have uint64) *plan.Focus {
	if have == 0 || !slices.Contains(pub.ousted, incarnation) {
		return nil
	}
	if none := new(agent).focus(); none.Version != have {
		return none
	}
	return nil
}
