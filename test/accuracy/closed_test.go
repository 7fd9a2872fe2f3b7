//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

const closedAtS = 170

// closing is a solver that is told that an operator has closed the first verdict.
type closing struct{ *solve.Solver }

func (c closing) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if at := lab.VirtualStart.Add(scenario.Seconds(closedAtS)); cut.Now >= at {
		cut.Closed = []verdict.Verdict{{ID: "v-1", Closed: &verdict.Closing{At: at}}}
	}
	return c.Solver.Step(cut)
}

func TestAFaultThatIsClosedByHandGetsANewVerdictOnlyIfItStillHurts(t *testing.T) {
	t.Parallel()
	written := func(events ...object) *scenario.Scenario {
		return ending{links: plain, events: events, to: closedAtS + 40}.scenario(t)
	}
	net, err := gen.Realistic.New("internet", "tiny", 8202)
	check(t, err)
	thin := net.Scenario
	thin.DurationS, thin.Events = closedAtS+40, []scenario.Event{{AtS: 80, Kind: scenario.LinkLoss, Link: "l86", From: "r43", Loss: 0.08}}
	loss := lossy(40, 0, "m1-n1", 0.08, 0)
	for name, c := range map[string]struct {
		sc    *scenario.Scenario
		hurts bool
	}{
		"loss":              {written(loss), true},
		"loss on few flows": {thin, true},
		"delay":             {written(object{"at_s": 40, "kind": "link_delay", "link": "m1-n1", "added_ms": 30}), true},
		"drained":           {written(loss, costed(65, 999, "m1-n1", 9, 9)), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wasClosed := false
			_, err := lab.Virtual{
				Scenario: c.sc, Cores: 1,
				Solver: func() engine.Solver { return closing{solve.New(solve.Defaults())} },
				Answered: func(a verdict.Answer) {
					wasClosed = wasClosed || slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.ReasonCode == verdict.ClosedByHand })
					open := slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.Open() })
					if at := a.Watermark.Sub(lab.VirtualStart).Seconds(); at > closedAtS+10 && open != c.hurts {
						t.Fatalf("at %v s, a verdict is open: %v", at, open)
					}
				},
			}.Run(t.Context())
			if check(t, err); !wasClosed {
				t.Error("nothing was closed")
			}
		})
	}
}
