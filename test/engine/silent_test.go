//go:build long

package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/solve"
)

// An incident is not read at every cut, but its probes are ordered at each. So whatever a reading leaves for those orders must be saved.
// Light loss that pauses, and a site that falls silent and returns, take incidents through most of their states.
func TestASolverCanBeRestoredAtEveryCutThroughPausesAndSilence(t *testing.T) {
	t.Parallel()
	// Seed 2 is the first on which an unsaved field showed.
	for seed := *twinSeed + 1; seed <= *twinSeed+*twinRuns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			net, err := gen.Classic.New("internet", "tiny", seed)
			if err != nil {
				t.Fatal(err)
			}
			plain := gen.Classes[slices.IndexFunc(gen.Classes, func(c gen.Class) bool { return c.Name == "plain" })]
			if err := plain.Stage(net, gen.Options{WarmS: 30}); err != nil {
				t.Fatal(err)
			}
			faults := net.Events
			net.Events, net.DurationS = nil, 130
			for _, e := range faults {
				for _, spell := range [][2]float64{{30, 55}, {70, 115}} {
					e.AtS, e.UntilS, e.Loss = spell[0], spell[1], 0.04
					net.Events = append(net.Events, e)
				}
			}
			s := &shadowed{Solver: solve.New(solve.Defaults()), t: t, until: net.DurationS}
			s.saved = s.save(s.Solver)
			second, silent := 0.0, net.Agents()[0].Name // It is its site's only agent.
			_, err = lab.Virtual{
				Scenario: net.Scenario, Cores: 1, Until: &s.until, Solver: func() engine.Solver { return s },
				Inspect: func(now clock.Time, _ *engine.Engine) { second = now.Sub(lab.VirtualStart).Seconds() },
				Tap: func(b *evidence.Batch) error {
					if b.ID.Agent == silent && second > 90 && second < 110 {
						*b = evidence.Batch{ID: b.ID, Hello: b.Hello}
					}
					return nil
				},
			}.Run(t.Context())
			if err != nil || s.verdicts == 0 {
				t.Fatalf("%d verdicts were opened: %v", s.verdicts, err)
			}
		})
	}
}
