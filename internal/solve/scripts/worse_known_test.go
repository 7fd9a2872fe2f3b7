//go:build long

package scripts

import (
	"errors"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

func TestKnownADeadMemberIsClearedWithAMomentOfOtherLoss(t *testing.T) {
	t.Parallel()
	l := newLife(100, between(40, 44, loss("m1-n1", "m1", 0.1)), between(40, 125, with(loss("m1-n1", "m1", 1), "flow_share", 1.0/16)))
	l.run(t, func(t *testing.T, d diary) {
		var wrong error
		if slices.ContainsFunc(slices.Concat(d...), func(v verdict.Verdict) bool { return v.State == verdict.Cleared }) {
			wrong = errors.New("it was cleared")
		}
		knownbug.MayShow(t, "it was cleared", wrong)
	})
}
