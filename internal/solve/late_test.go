package solve_test

import (
	"testing"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/score"
)

func TestAFaultIsNamedThoughOrdersComeSeveralCutsLate(t *testing.T) {
	t.Parallel()
	s := parse(t, `path s0,s1,s2 in w0,w1,w2,w3 mid out d0,d1,d2,d3
		from 30 link_loss link=w2-mid from=w2 loss=0.03`)
	for _, queue := range []int{3, 6} {
		sc := s.network.scenario(t, 1, 110)
		result, err := lab.Virtual{Scenario: sc, Cores: 1, Lag: 2 * time.Second, Queue: queue}.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		report := score.NewJudge(sc).Score(result.History.Lines)
		if !report.Faults[0].Found {
			t.Errorf("%d cuts late: no name: %s", queue, report.Faults[0].Why)
		}
		for _, c := range report.Claims {
			if c.Outcome != score.Right {
				t.Errorf("%d cuts late: %s: %s", queue, c.Outcome, c.Names)
			}
		}
	}
}

// A finding joins a verdict whose own witnesses have just recovered.
func TestANameIsNotClearedByTheWitnessesOfEarlierHarm(t *testing.T) {
	t.Parallel()
	net, err := gen.Realistic.New("mesh", "tiny", 94204)
	if err != nil {
		t.Fatal(err)
	}
	if err := (gen.Schedule{Faults: 16, GapS: 1, HoldS: 35}).Stage(net, gen.Options{WarmS: 50, Decoys: 3}); err != nil {
		t.Fatal(err)
	}
	result, err := lab.Virtual{Scenario: net.Scenario, Cores: 1, Lag: 2 * time.Second, Queue: 3, Until: new(140.0)}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range score.NewJudge(net.Scenario).Score(result.History.Lines).Faults {
		if f.FalseAllClear != "" {
			t.Error(pooled.FalseAllClear, f.What, f.FalseAllClear)
		}
	}
}
