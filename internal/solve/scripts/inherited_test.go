package scripts

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// An heir is a solver that starts with a verdict of an earlier engine.
type heir struct {
	*solving.Solver
	left verdict.Verdict
}

func (h heir) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	cut.Afresh, cut.Inherited = h.Now == 0, []verdict.Verdict{h.left}
	return h.Solver.Step(cut)
}

// clearedAt returns the second in which a verdict on a2-out that an earlier engine left is cleared, or -1.
func clearedAt(t *testing.T, left verdict.Verdict, events ...object) int {
	t.Helper()
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.3"), Far: netip.MustParseAddr("100.64.0.11")}
	left.ID, left.State, left.Place = "old", verdict.Named, verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}
	answers := day{
		links: diamond, events: events, seconds: 90,
		solver: func() engine.Solver { return heir{solving.New(solving.Defaults()), left} },
	}.run(t)
	return slices.IndexFunc(answers, func(all []verdict.Verdict) bool {
		return slices.ContainsFunc(all, func(v verdict.Verdict) bool {
			if v.ID == "old" && v.Closed != nil {
				t.Errorf("it was closed as %s, and not cleared", v.ReasonCode)
			}
			return v.ID == "old" && !v.Open()
		})
	})
}

func TestAnInheritedVerdictClearsOnlyWithItsFault(t *testing.T) {
	for name, c := range map[string]struct {
		fault  object
		left   verdict.Verdict
		repair int
	}{
		"dead":                              {loss("a2-out", "a2", 1), verdict.Verdict{Symptom: verdict.Loss, Loss: 1}, 40},
		"slow":                              {delay("a2-out", "a2", 50), verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 50}, 40},
		"less slow than it was":             {delay("a2-out", "a2", 10), verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 100}, 40},
		"repaired before this engine began": {delay("a2-out", "a2", 0.001), verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 100}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if cleared := clearedAt(t, c.left, between(0, float64(c.repair), c.fault)); cleared < c.repair {
				t.Errorf("first cleared at %d s, and repaired at %d s", cleared, c.repair)
			}
		})
	}
}

func TestKnownARepairedInheritedDelayOnALongLinkIsNotCleared(t *testing.T) {
	t.Parallel()
	var wrong error
	if clearedAt(t, verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 30}) < 0 {
		wrong = errors.New("the link's own 7 ms pass for what is left of 30 ms")
	}
	knownbug.Shows(t, wrong)
}
