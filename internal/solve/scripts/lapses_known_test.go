//go:build long

package scripts

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

// mayLackAVerdict is for a fault that lasts to the end of its run.
func mayLackAVerdict(t *testing.T, d diary) {
	var wrong error
	if !slices.ContainsFunc(d[len(d)-1], func(v verdict.Verdict) bool { return v.Open() }) {
		wrong = fmt.Errorf("no verdict is open at %d s", len(d)-1)
	}
	knownbug.MayShow(t, "no verdict is open", wrong)
}

func TestKnownAHostThatTurnsLossyAfterAFaultHasNoVerdict(t *testing.T) {
	t.Parallel()
	host := object{"kind": "target_loss", "prefix": "10.1.3.0/24", "loss": 0.1}
	newLife(190, between(35, 130, loss("z-e0", "z", 0.1)), between(130, forGood, host)).run(t, mayLackAVerdict)
}

func TestKnownShortBurstsHaveNoVerdictForAMinute(t *testing.T) {
	t.Parallel()
	newLife(95, between(35, forGood, with(loss("m1-n1", "m1", 0.1), "burst_ms", 500))).run(t, mayLackAVerdict)
}
