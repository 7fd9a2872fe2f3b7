//go:build long

package scripts

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestADrainedDeadLinksVerdictStaysWhenASiblingDies(t *testing.T) {
	t.Parallel()
	l := newLife(240, between(35, forGood, loss("a-m1", "a", 1)), costedOut(65, forGood, "a-m1"), between(165, 200, loss("a-m2", "a", 1)))
	l.run(t, func(t *testing.T, d diary) {
		if !slices.ContainsFunc(d[64], func(v verdict.Verdict) bool { return v.ID == "v-1" && leadsTo(v.Place, intoM1) }) {
			t.Fatal("the first link was not named")
		}
		if slices.ContainsFunc(slices.Concat(d[165:]...), func(v verdict.Verdict) bool { return v.ID == "v-1" && (leadsTo(v.Place, intoM2) || !v.Open()) }) {
			t.Error("v-1 names the sibling, or ends")
		}
		if !slices.ContainsFunc(d[199], func(v verdict.Verdict) bool { return v.ID != "v-1" && v.Open() }) {
			t.Error("the sibling has no verdict")
		}
	})
}
