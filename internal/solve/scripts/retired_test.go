//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// A retirer is a solver for which no site is awaited from some second on.
type retirer struct {
	*solving.Solver
	from int
}

func (r retirer) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if int(second(cut.Now)) >= r.from {
		cut.Silent, cut.Retired = nil, func(string) bool { return true }
	}
	return r.Solver.Step(cut)
}

// retiredAt stops the agents at 40 s, during a fault, and says what is wrong two minutes later.
func retiredAt(t *testing.T, from int) error {
	t.Helper()
	answers := day{
		links: diamond, events: []object{between(20, 1e4, loss("a2-out", "a2", 0.1))}, seconds: 160, paused: [2]float64{40, 1e4},
		solver: func() engine.Solver { return retirer{solving.New(solving.Defaults()), from} },
	}.run(t)
	if answers.staysOpen(t, 39, 100, [2]float64{}); len(answers[160]) > 0 {
		return fmt.Errorf("it is still listed, as %s", answers[160][0].State)
	}
	return nil
}

func TestAVerdictGoesSoonAfterItsSitesAreRetired(t *testing.T) {
	t.Parallel()
	if err := retiredAt(t, 70); err != nil {
		t.Error(err)
	}
}
