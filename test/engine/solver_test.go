//go:build long

package engine_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// shadowed is a solver whose every step is also taken by one that was restored just before.
// So it finds what a snapshot lacks, even if that matters for one cut only.
type shadowed struct {
	*solve.Solver
	t        *testing.T
	saved    []byte
	verdicts int
	// until ends the run.
	until float64
}

func (s *shadowed) save(solver *solve.Solver) []byte {
	var file bytes.Buffer
	if err := solver.Snapshot()(&file); err != nil {
		s.t.Error(err)
	}
	return file.Bytes()
}

func (s *shadowed) restored(saved []byte) *solve.Solver {
	solver := solve.New(solve.Defaults())
	if err := solver.Restore(bytes.NewReader(saved)); err != nil {
		s.t.Error(err)
	}
	return solver
}

func (s *shadowed) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	type result struct {
		Verdicts []verdict.Verdict
		Orders   seam.Orders
		State    *solve.Solver
	}
	var live, again result
	shadow := s.restored(s.saved)
	again.Verdicts, again.Orders = shadow.Step(cut)
	live.Verdicts, live.Orders = s.Solver.Step(cut)
	s.saved, s.verdicts = s.save(s.Solver), max(s.verdicts, len(live.Verdicts))
	if other := s.save(shadow); !bytes.Equal(s.saved, other) {
		live.State, again.State = s.restored(s.saved), s.restored(other)
	}
	if where := difference(live, again); where != "" {
		s.t.Errorf("at %v the solver and a restored one differ in %s", cut.Now.Sub(lab.VirtualStart), where)
		s.until = 0
	}
	return live.Verdicts, live.Orders
}

func TestASolverCanBeRestoredAtEveryCut(t *testing.T) {
	eachSeed(t, func(t *testing.T, _ *rand.Rand, sc *scenario.Scenario) int {
		s := &shadowed{Solver: solve.New(solve.Defaults()), t: t, until: sc.DurationS}
		s.saved = s.save(s.Solver)
		if _, err := (lab.Virtual{Scenario: sc, Cores: 1, Until: &s.until, Solver: func() engine.Solver { return s }}).Run(t.Context()); err != nil {
			t.Fatal(err)
		}
		return s.verdicts
	})
}
