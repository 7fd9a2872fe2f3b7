//go:build long

package scripts

import (
	"errors"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

func TestKnownAFlappingFaultTakesOver25SecondsToClear(t *testing.T) {
	t.Parallel()
	const repair = 95
	newLife(repair+35, between(35, 55, loss("m1-n1", "m1", 0.3)), between(75, repair, loss("m1-n1", "m1", 0.3))).run(t, func(t *testing.T, d diary) {
		var wrong error
		if slices.ContainsFunc(d[len(d)-1], func(v verdict.Verdict) bool { return v.Open() }) {
			wrong = errors.New("it is open 35 s after the repair")
		}
		knownbug.Shows(t, "it is open 35 s after", wrong)
	})
}
