package engine

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// limitCounter notes how many limits each cut had.
type limitCounter struct {
	Solver
	had []int
}

func (s *limitCounter) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	s.had = append(s.had, len(cut.Globals.Limits))
	return nil, seam.Orders{}
}

func TestALargeFleetsSolverGetsItsLimitsOneCutLater(t *testing.T) {
	for agents, want := range map[int]string{largeFleet: "[0 1 1]", largeFleet + 1: "[0 0 1]"} {
		solver := new(limitCounter)
		h := NewHub(Config{Solver: func() Solver { return solver }}, new(shard.Lists))
		first := new(shard.Report)
		for i := range agents {
			first.Plans.Members = append(first.Plans.Members, planner.Member{Name: fmt.Sprint(i)})
		}
		first.Plans.Tallies = []planner.Tally{{Addr: netip.MustParseAddr("192.0.2.1")}}
		for i, r := range []*shard.Report{first, {}, {}} {
			r.Now = clock.Time(time.Hour + time.Duration(3+i)*time.Second/4)
			if _, _, err := h.Step([]*shard.Report{r}); err != nil {
				t.Fatal(err)
			}
			h.centre.Gauges.All[0].Limiter.Limit = 10
		}
		if got := fmt.Sprint(solver.had); got != want {
			t.Errorf("with %d agents it had %s limits, want %s", agents, got, want)
		}
	}
}
