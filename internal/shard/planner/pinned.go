package planner

import (
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Pinned reports whether an agent has been told to hold a flow.
func (p *Planner) Pinned(agent string, flow evidence.Flow) bool {
	a := p.byName[agent]
	return a != nil && slices.ContainsFunc(a.Pins, func(pin plan.Pin) bool { return pin.Flow == flow })
}
