package engine

import (
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// resumer is a Solver that can go on after cuts that it has missed. Package solve says how.
type resumer interface {
	Resume([]seam.Report)
}

// Resume is Step for the first reports of shards that have resumed, and comes after Inherit. Its directive holds all that they must be told again.
func (h *Hub) Resume(reports []*shard.Report) (*verdict.Answer, *shard.Directive, error) {
	var returns []*planner.Return
	var plain []seam.Report
	for _, r := range reports {
		returns, plain = append(returns, &r.Plans), append(plain, r.Report)
	}
	h.centre.Resume(returns)
	if solver, can := h.solver.(resumer); can {
		solver.Resume(plain)
	}
	answer, d, crash := h.Step(reports)
	if !d.Solved {
		h.replaceSolver()
		d.Orders, d.Solved, d.Retell = seam.Orders{}, true, true
	}
	d.Resumed, d.Resolved, d.Aliases = true, true, changes(nil, h.Globals.Routers)
	return answer, d, crash
}
