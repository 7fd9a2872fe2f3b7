package scripts

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

func TestAnInheritedDelayIsMeasuredOnlyWhileItsLinkIsSlow(t *testing.T) {
	// This is a2-out.
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.3"), Far: netip.MustParseAddr("100.64.0.11")}
	left := verdict.Verdict{ID: "old", State: verdict.Named, Symptom: verdict.Delay, AddedDelayMs: 50, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}}
	for name, events := range map[string][]object{"slow": {between(0, 100, delay("a2-out", "a2", 50))}, "repaired before": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers := day{
				links: diamond, events: events, seconds: 90,
				solver: func() engine.Solver { return heir{solving.New(solving.Defaults()), left} },
			}.run(t)
			measured := slices.ContainsFunc(slices.Concat(answers...), func(v verdict.Verdict) bool { return v.ID == "old" && v.State != verdict.Cleared && v.Measured != 0 })
			if measured != (events != nil) {
				t.Errorf("measured anew: %v", measured)
			}
		})
	}
}
