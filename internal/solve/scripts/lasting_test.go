//go:build long

package scripts

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// remeasured reports whether a verdict on a2-out that an earlier engine left is measured anew.
func remeasured(t *testing.T, left verdict.Verdict, events ...object) bool {
	t.Helper()
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.3"), Far: netip.MustParseAddr("100.64.0.11")}
	left.ID, left.State, left.Place = "old", verdict.Named, verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}
	answers := day{
		links: diamond, events: events, seconds: 90,
		solver: func() engine.Solver { return heir{solving.New(solving.Defaults()), left} },
	}.run(t)
	return slices.ContainsFunc(slices.Concat(answers...), func(v verdict.Verdict) bool {
		return v.ID == "old" && v.State != verdict.Cleared && second(v.Measured) > 10
	})
}

// A lighter loss is soon found anew, and then needs no new date.
func TestAnInheritedLossIsMeasuredOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	left := verdict.Verdict{Symptom: verdict.Loss, Loss: 0.5}
	if !remeasured(t, left, between(0, 100, loss("a2-out", "a2", 0.5))) {
		t.Error("not measured while it lasts")
	}
	if remeasured(t, left) {
		t.Error("measured after its repair")
	}
}

func TestALongLinkIsNotTakenForAnInheritedDelay(t *testing.T) {
	t.Parallel()
	var lengths []object
	for link := range strings.FieldsSeq(diamond) {
		if near, ok := strings.CutSuffix(link, "-out"); ok {
			lengths = append(lengths, between(0, 1e4, delay(link, near, 30)), between(0, 1e4, delay(link, "out", 30)))
		}
	}
	if remeasured(t, verdict.Verdict{Symptom: verdict.Delay, AddedDelayMs: 50}, lengths...) {
		t.Error("a link of 30 ms each way is measured as 50 ms slow")
	}
}
