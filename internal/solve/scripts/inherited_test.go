package scripts

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// An heir is a solver that is asked at every cut about a verdict of an earlier engine.
type heir struct {
	*solving.Solver
	left verdict.Verdict
}

func (h heir) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	cut.Inherited = []verdict.Verdict{h.left}
	return h.Solver.Step(cut)
}

func TestAnInheritedVerdictClearsOnlyWithItsFault(t *testing.T) {
	const repair = 40
	// This is a2-out.
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: netip.MustParseAddr("100.64.0.3"), Far: netip.MustParseAddr("100.64.0.11")}}}
	for name, c := range map[string]struct {
		fault object
		left  verdict.Verdict
	}{
		"dead": {loss("a2-out", "a2", 1), verdict.Verdict{Symptom: verdict.Loss, Loss: 1}},
		"slow": {delay("a2-out", "a2", 50), verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 50}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.left.ID, c.left.State, c.left.Place = "old", verdict.Named, place
			answers := day{
				links: diamond, events: []object{between(0, repair, c.fault)}, seconds: 90,
				solver: func() engine.Solver { return heir{solving.New(solving.Defaults()), c.left} },
			}.run(t)
			cleared := slices.IndexFunc(answers, func(all []verdict.Verdict) bool {
				return slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.ID == "old" })
			})
			if cleared < repair {
				t.Errorf("first cleared at %d s, and repaired at %d s", cleared, repair)
			}
		})
	}
}
