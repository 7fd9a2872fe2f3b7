//go:build long

package mapping

import (
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

const rolloutAt, rolloutEnd = 90, 120

// churn is what a fleet did from rolloutAt on.
type churn struct{ held, newFlows, tracedHops, results, verdicts int }

func churnOf(t *testing.T, net *gen.Network, run lab.Virtual) (c churn) {
	known, ids, now := map[evidence.Flow]bool{}, map[string]bool{}, 0.0
	sc := *net.Scenario
	sc.DurationS = rolloutEnd
	run.Scenario, run.Cores = &sc, 1
	run.Answered = func(a verdict.Answer) {
		now = a.Watermark.Sub(lab.VirtualStart).Seconds()
		for _, v := range a.Verdicts {
			if !ids[v.ID] && now >= rolloutAt {
				c.verdicts++
			}
			ids[v.ID] = true
		}
	}
	run.Tap = func(b *evidence.Batch) error {
		for _, def := range b.Flows {
			switch {
			case known[def.Flow]:
			case now >= rolloutAt:
				c.newFlows++
			default:
				c.held++
			}
			known[def.Flow] = true
		}
		if now >= rolloutAt {
			c.results += int(b.Results())
			for i := range b.Traces {
				c.tracedHops += int(b.Traces[i].Results())
			}
		}
		return nil
	}
	if _, err := run.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAFleetThatRestartsGoesOnWithItsMap(t *testing.T) {
	t.Parallel()
	net, err := quirks.New(*family, *size, *seed)
	if err != nil {
		t.Fatal(err)
	}
	together := func(second float64, _ int, _ *agent.Config) bool { return second == rolloutAt }
	inTurn := func(second float64, i int, _ *agent.Config) bool { return second == float64(rolloutAt+i%15) }
	keeps := func(float64, int) bool { return true }
	steady, lost := churnOf(t, net, lab.Virtual{}), churnOf(t, net, lab.Virtual{Restart: together})
	t.Logf("no restart: %+v", steady)
	t.Logf("no file: %+v", lost)
	for _, r := range []struct {
		name string
		run  lab.Virtual
	}{{"together", lab.Virtual{Restart: together, KeepsFlows: keeps}}, {"in turn", lab.Virtual{Restart: inTurn, KeepsFlows: keeps}}} {
		c := churnOf(t, net, r.run)
		t.Logf("%s: %+v", r.name, c)
		if c.newFlows > steady.newFlows+lost.newFlows/20 || c.verdicts > steady.verdicts || c.results < steady.results*9/10 {
			t.Errorf("%s, it does not go on as if it had not stopped", r.name)
		}
	}
}
