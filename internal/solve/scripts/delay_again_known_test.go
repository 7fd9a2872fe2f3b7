//go:build long

package scripts

import (
	"errors"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// It shows on 3 seeds of 20.
func TestKnownADelayThatReturnsAfterARerouteIsSeenLate(t *testing.T) {
	t.Parallel()
	slow := func(from, to float64) object { return between(from, to, delay("z-e3", "e3", 150)) }
	l := newLife(230, costedOut(60, forGood, "m1-n1"), slow(60, 120), slow(170, forGood))
	l.upset = func(run *lab.Virtual) { run.Scenario.Seed = 3 }
	l.run(t, func(t *testing.T, d diary) {
		d.isOpen(t, true, 90, 120)
		var wrong error
		if !slices.ContainsFunc(slices.Concat(d[170:]...), func(v verdict.Verdict) bool { return v.Open() }) {
			wrong = errors.New("the second delay has no verdict for a minute")
		}
		knownbug.Shows(t, "the second delay has no verdict for a minute", wrong)
	})
}
