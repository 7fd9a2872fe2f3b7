//go:build long

package scripts

import (
	"errors"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

func TestKnownSendersThatTakeNoPlansWaitLongForAVerdict(t *testing.T) {
	t.Parallel()
	const end = 55
	sc := cores(t, between(20, end, loss("c1-d2", "c1", 0.1)))
	sc.Seed = 0
	var wrong error
	if len(fixedSenders(t, sc, end, 0)[end-1]) == 0 {
		wrong = errors.New("35 s of loss got no verdict")
	}
	knownbug.MayShow(t, `35 s of loss got no verdict`, wrong)
}

// They cannot swing their load, which is what tells heavy loss from a limit.
func TestKnownSendersThatTakeNoPlansGetNoNameForHeavyLoss(t *testing.T) {
	t.Parallel()
	const end = 80
	sc := cores(t, between(20, end, loss("c1-d2", "c1", 0.3)))
	sc.Seed = 0
	verdicts := fixedSenders(t, sc, end, 0)[end-1]
	if len(verdicts) == 0 {
		t.Fatal("a minute of heavy loss got no verdict")
	}
	var wrong error
	if !slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }) {
		wrong = errors.New("a minute of heavy loss got no name")
	}
	knownbug.MayShow(t, `a minute of heavy loss got no name`, wrong)
}
