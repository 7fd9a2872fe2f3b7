//go:build long

package scripts

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// A quarter of the later fault's flows are dead already, since their replies cross the outage.
func TestLightLossBesideAnEarlierOutageHasItsOwnVerdict(t *testing.T) {
	t.Parallel()
	const seeds, onset, end = 8, 90, 125
	var shown atomic.Int32
	t.Cleanup(func() {
		if t.Logf("%d of %d runs have a verdict with its date", shown.Load(), seeds); shown.Load() < seeds/2 {
			t.Error("want half or more")
		}
	})
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(end, object{"at_s": 45, "kind": "link_loss", "link": "n1-z", "loss": 1}, between(onset, forGood, loss("z-e1", "z", 0.1)))
			l.upset = func(run *lab.Virtual) { run.Scenario.Seed = seed }
			l.run(t, func(_ *testing.T, d diary) {
				if slices.ContainsFunc(d[end], func(v verdict.Verdict) bool { return v.Open() && math.Abs(second(v.Since)-onset) <= 10 }) {
					shown.Add(1)
				}
			})
		})
	}
}
