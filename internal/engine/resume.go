package engine

import (
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// resumer is a Solver that can go on after cuts that it has missed. Package solve says how.
type resumer interface {
	Keep(stands func(*verdict.Verdict) bool)
	Resume([]seam.Report)
	Repeat(*seam.Orders)
}

// Keep has the solver drop the verdicts that no longer stand. The next step must be Resume.
func (h *Hub) Keep(stands func(*verdict.Verdict) bool) {
	if solver, can := h.solver.(resumer); !can || try("solver", func() { solver.Keep(stands) }) != nil {
		h.solver = h.newSolver()
	}
}

// Resume is Step for the first reports of shards that have resumed. Its directive holds all that they must be told again.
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
		h.solver, d.Orders, d.Solved, d.Retell = h.newSolver(), seam.Orders{}, true, true
	}
	if solver, can := h.solver.(resumer); can {
		solver.Repeat(&d.Orders)
	}
	d.Resumed, d.Resolved, d.Aliases = true, true, changes(nil, h.Globals.Routers)
	return answer, d, crash
}
