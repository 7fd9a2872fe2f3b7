//go:build long

package scripts

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/verdict"
)

// A link with no siblings gets no name, so its loss is hushed: from about second 85 if it is heavy, and 135 if it is light.
func TestAFaultWithNoNameOutlastsItsHushAndClearsWithItsRepair(t *testing.T) {
	for _, c := range []struct {
		rate   float64
		repair int
	}{{0.03, 300}, {0.3, 300}, {0.9, 300}, {0.03, 145}, {0.3, 145}, {0.3, 160}} {
		t.Run(fmt.Sprint(c.rate, " until ", c.repair), func(t *testing.T) {
			t.Parallel()
			answers := day{
				links: "in-out out-d5*" + edges, events: []object{between(25, float64(c.repair), loss("out-d5", "out", c.rate))}, seconds: float64(c.repair + 60),
			}.run(t)
			isOpen := func(v verdict.Verdict) bool { return v.Open() }
			for at := 80; at < c.repair; at++ {
				if !slices.ContainsFunc(answers[at], isOpen) {
					t.Fatalf(pooled.FalseAllClear+": no verdict is open at %d s", at)
				}
			}
			last := answers[c.repair+60]
			if len(last) == 0 || slices.ContainsFunc(last, func(v verdict.Verdict) bool { return v.State != verdict.Cleared }) {
				t.Errorf("a minute after the repair the verdicts are %+v", last)
			}
		})
	}
}

// The first spell is repaired under its hush, which is lifted at about second 135. The second begins just then, or once the verdict has cleared.
func TestAHushHidesNoLossThatComesBack(t *testing.T) {
	for _, back := range []int{140, 185} {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			t.Parallel()
			spells := []object{between(25, 100, loss("out-d5", "out", 0.3)), between(float64(back), 999, loss("out-d5", "out", 0.3))}
			answers := day{links: "in-out out-d5*" + edges, events: spells, seconds: float64(back + 100)}.run(t)
			for at := back + 35; at < len(answers); at++ {
				if !slices.ContainsFunc(answers[at], func(v verdict.Verdict) bool { return v.Open() }) {
					t.Fatalf(pooled.FalseAllClear+": no verdict is open at %d s", at)
				}
			}
		})
	}
}
