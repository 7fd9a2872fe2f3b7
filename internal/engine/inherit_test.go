package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestEveryHistoryHasIDsOfItsOwn(t *testing.T) {
	seen := map[string]idSeries{}
	for _, generation := range []int{0, 1, 2, 12} {
		for _, restarts := range []int{0, 1, 2, 12} {
			for _, forked := range []time.Duration{0, time.Second, 2 * time.Second, 12 * time.Second} {
				s := idSeries{Generation: generation, Restarts: restarts, Forked: clock.Time(0).Add(forked)}
				if other, taken := seen[s.suffix()]; taken {
					t.Errorf("%+v and %+v both end their ids in %q", s, other, s.suffix())
				}
				seen[s.suffix()] = s
			}
		}
	}
}

// aNumberer opens one verdict at each cut.
type aNumberer struct {
	Solver
	open []verdict.Verdict
}

func (n *aNumberer) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	n.open = append(n.open, verdict.Verdict{ID: fmt.Sprint("v-", len(n.open)+1, cut.Suffix), State: verdict.Undetermined})
	return slices.Clone(n.open), seam.Orders{}
}

func TestAFaultAfterAnAcceptedLossTakesNoIDOfTheLostHistory(t *testing.T) {
	e, start := New(Config{Solver: func() Solver { return new(aNumberer) }}), clock.FromSeconds(1.8e9)
	e.Cut(start)
	e.hub.Fork(start.Add(time.Second))
	var ids []string
	for _, v := range e.Cut(start.Add(time.Second)).Verdicts {
		ids = append(ids, v.ID)
	}
	if len(ids) != 2 || !slices.Contains(ids, "v-1") || slices.Contains(ids, "v-2") {
		t.Errorf("the open verdict and the later one are %v", ids)
	}
}
