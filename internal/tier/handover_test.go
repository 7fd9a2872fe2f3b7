package tier

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// wantNoneGone needs an answer that is newer than since.
func (s *sim) wantNoneGone(since time.Duration) {
	s.Helper()
	record := s.State.Record()
	if age := s.now.Sub(record.Time); age > since {
		s.Fatalf("the watermark is %v old", age)
	}
	if i := slices.IndexFunc(record.Past, func(v verdict.Verdict) bool { return v.State != verdict.Cleared }); i >= 0 {
		s.Errorf("%s went while its fault lasted", record.Past[i].ID)
	}
}

func TestAnAnswerThatAHandoverOvertakesLosesNoVerdict(t *testing.T) {
	t.Parallel()
	first, s := newSim(t, 1, 1), newSim(t, 1, 1)
	first.flyUntil(first.fleet(gen.Schedule{Faults: 1, HoldS: 60}), "a verdict", func() bool { return len(first.State.Latest().Verdicts) > 0 })
	ahead := Empty().State
	late := slices.IndexFunc(first.log, func(entry []byte) bool { return ahead.Apply(entry).Took && len(ahead.Latest().Verdicts) > 0 })
	s.follow(first.log[:late])
	s.commit(Command{Handover: 1}.Entry(0))
	s.commit(first.log[late])
	s.now = first.now
	s.runFor(2 * time.Second)
	s.wantNoneGone(time.Second)
}

// brittle is a solver that crashes at every cut once it is broken.
type brittle struct {
	*solve.Solver
	broken bool
}

func (b *brittle) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if b.broken {
		panic("broken")
	}
	return b.Solver.Step(cut)
}

func TestASolverThatStartsAfreshKeepsTheOpenVerdicts(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1)
	var solver *brittle
	s.shop.Engine.Solver = func() engine.Solver {
		solver = &brittle{Solver: solve.New(solve.Defaults())}
		return solver
	}
	s.flyUntil(s.fleet(gen.Schedule{Faults: 1, HoldS: 60}), "a name", s.named)
	// With no more evidence, the next solver cannot find the fault again.
	solver.broken, s.mayCrash = true, true
	s.runFor(25 * time.Second)
	if s.wantNoneGone(time.Second); solver.broken {
		t.Error("the solver was not replaced")
	}
}
