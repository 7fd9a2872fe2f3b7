//go:build long

package scripts

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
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
				t.Errorf(pooled.FalseAllClear+": first cleared at %d s, and repaired at %d s", cleared, c.repair)
			}
		})
	}
}

// Earlier releases stored no round trip from before a delay. A link that is long then looks just like a short one that is still slow,
// so both get one answer, which claims neither a repair nor that the delay goes on.
func TestAnInheritedDelayThatCannotBeToldFromItsLinksLengthIsUnproven(t *testing.T) {
	for name, c := range map[string]struct{ inheritedMs, oneWayMs, addedMs float64 }{
		"the delay lasts":                      {50, 5, 50},
		"it is repaired, on a far longer link": {50, 30, 0},
		"a part of it lasts":                   {30, 1, 8},
		"it is repaired, on a longer link":     {30, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var events []object
			if c.addedMs > 0 {
				events = append(events, between(0, 100, delay("a2-out", "a2", c.addedMs)))
			}
			sc := network(t, diamond, events...)
			sc.DurationS, sc.ProbesPerAgentPerS = 90, 200
			sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == "a2-out" })].DelayMs = c.oneWayMs
			links := []verdict.Link{{Near: netip.MustParseAddr("100.64.0.3"), Far: netip.MustParseAddr("100.64.0.11")}}
			left := verdict.Verdict{ID: "old", State: verdict.Named, Symptom: verdict.Delay, AddedDelayMs: c.inheritedMs, Place: verdict.Place{Scope: verdict.ScopeLink, Links: links}}
			var last []verdict.Verdict
			_, err := lab.Virtual{
				Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) { last = a.Verdicts },
				Solver: func() engine.Solver { return heir{solving.New(solving.Defaults()), left} },
			}.Run(t.Context())
			if err != nil || len(last) != 1 {
				t.Fatalf("%v; the verdicts are %+v", err, last)
			}
			v := last[0]
			if v.State != verdict.Undetermined || v.ReasonCode != verdict.Unproven || v.LastNamed == nil || !slices.Equal(v.LastNamed.Links, links) || second(v.Measured) > 10 {
				t.Errorf("the verdict is %+v", v)
			}
		})
	}
}

// An upgraded solver starts afresh at a second, from its verdicts as a release without records stored them.
type upgraded struct {
	*solving.Solver
	at   float64
	left []verdict.Verdict
}

func (u *upgraded) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if second(cut.Now) == u.at {
		u.Solver, cut.Afresh, cut.Inherited, cut.Suffix = solving.New(solving.Defaults()), true, slices.Clone(u.left), ".1"
		for i := range cut.Inherited {
			cut.Inherited[i].Record = nil
		}
	}
	verdicts, orders := u.Solver.Step(cut)
	u.left = verdicts
	return verdicts, orders
}

func TestAnUndeterminedVerdictOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	const upgrade = 110
	answers := day{
		links: "in-out out-d5*" + edges, events: []object{between(25, 999, loss("out-d5", "out", 0.1))}, seconds: upgrade + 60,
		solver: func() engine.Solver { return &upgraded{Solver: solving.New(solving.Defaults()), at: upgrade} },
	}.run(t)
	before := answers[upgrade-1]
	if len(before) != 1 || before[0].State != verdict.Undetermined {
		t.Fatalf("before the upgrade the verdicts are %+v", before)
	}
	for at, verdicts := range answers[upgrade:] {
		if !slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.ID == before[0].ID && v.Open() }) {
			t.Fatalf(pooled.FalseAllClear+": %s has ended %d s after the upgrade", before[0].ID, at)
		}
	}
}
