package engine

import (
	"fmt"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// An idSeries keeps the ids of a solver's verdicts apart from those of all solvers before it.
type idSeries struct {
	// Restarts counts the solvers that have started afresh within the generation.
	Generation, Restarts int
	// Forked is the first cut after the last outage or accepted loss, or 0.
	Forked clock.Time
}

func (s *idSeries) suffix() string {
	switch {
	case s.Forked != 0:
		return fmt.Sprint(".", s.Generation, ".", s.Restarts, ".", int64(s.Forked)/int64(time.Second))
	case s.Restarts > 0:
		return fmt.Sprint(".", s.Generation, ".", s.Restarts)
	case s.Generation > 0:
		return fmt.Sprint(".", s.Generation)
	}
	return ""
}

// Inherit starts a generation, whose solver goes on from the committed verdicts in place of any that it has.
func (h *Hub) Inherit(generation int, committed []verdict.Verdict) {
	h.Listed, h.Unlisted, h.Afresh, h.IDs = committed, nil, true, idSeries{Generation: generation, Forked: h.IDs.Forked}
}

// Fork gives later verdicts other ids than those of a history that was lost, which may have paged.
func (h *Hub) Fork(at clock.Time) { h.IDs.Forked = at }

// replaceSolver starts one that knows nothing but the last verdicts.
func (h *Hub) replaceSolver() {
	h.solver, h.Afresh = h.newSolver(), true
	h.IDs.Restarts++
}
