package engine

import (
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

type poisoned struct{ Solver }

func (poisoned) Step(*seam.Cut) ([]verdict.Verdict, seam.Orders) { panic("poisoned") }

// PoisonSolver makes the solver panic at every cut.
func (e *Engine) PoisonSolver() { e.hub.solver = poisoned{e.hub.solver} }

// PoisonPlanner makes the planner panic at the next cut.
func (e *Engine) PoisonPlanner() { e.hub.centre.Members = append(e.hub.centre.Members, nil) }

// Lists returns those that were set.
func (e *Engine) Lists() *shard.Lists { return e.hub.lists }

// Solver returns the hub's.
func (h *Hub) Solver() Solver { return h.solver }

// RetireSites has no silent site awaited any more.
func (e *Engine) RetireSites() { e.hub.Tell(nil, func(string) bool { return true }) }

// Unplaced counts the probes that links' totals may lack. It makes a cut that the hub never sees, so the engine is spent.
func (e *Engine) Unplaced(now clock.Time) (probes uint64) {
	for _, s := range e.shards {
		probes += s.Cut(now).Unplaced
	}
	return probes
}
