package solve_test

import (
	"math"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// lagging holds back the answers to each census for some cuts, as when a cluster's log has more cuts before the orders.
type lagging struct {
	engine.Solver
	held [][]seam.Panel
}

func (l *lagging) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	var answers []seam.Panel
	for _, r := range cut.Reports {
		for i, p := range r.Panels {
			if p.Reach != nil {
				answers, r.Panels[i].Reach = append(answers, seam.Panel{Trial: p.Trial, Reach: p.Reach}), nil
			}
		}
	}
	l.held = append(l.held, answers)
	cut.Reports[0].Panels, l.held = slices.Concat(cut.Reports[0].Panels, l.held[0]), l.held[1:]
	return l.Solver.Step(cut)
}

func TestImpactIsTheSameHoweverLateACensusIsAnswered(t *testing.T) {
	t.Parallel()
	s := parse(t, "path s0,s1,s2 a m1,m2,m3,m4 z d1,d2,d3\nfrom 20 link_loss link=a-m1 from=a loss=0.2")
	impact := func(cuts int) (last verdict.Impact) {
		watch := func(a verdict.Answer) {
			if len(a.Verdicts) == 1 && a.Verdicts[0].State == verdict.Named {
				last = *a.Verdicts[0].Impact
			}
		}
		solver := func() engine.Solver { return &lagging{solve.New(solve.Defaults()), make([][]seam.Panel, cuts)} }
		if _, err := (lab.Virtual{Scenario: s.network.scenario(t, 1, 90), Cores: 1, Solver: solver, Answered: watch}).Run(t.Context()); err != nil {
			t.Fatal(err)
		}
		return last
	}
	want := impact(0)
	if want.TrafficShare < 0.1 || want.TrafficShare > 0.4 {
		t.Fatalf("one branch of four has the impact %+v", want)
	}
	for _, cuts := range []int{1, 6, 60} {
		if got := impact(cuts); math.Abs(got.TrafficShare-want.TrafficShare) > 0.01 || got.Prefixes != want.Prefixes {
			t.Errorf("with answers %d cuts late it is %+v, not %+v", cuts, got, want)
		}
	}
}
