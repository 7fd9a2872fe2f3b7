package solve

import (
	"testing"
	"time"
)

func TestATrialThatLosesProbesOnTheirWayOutOutlastsEchoesForAWhile(t *testing.T) {
	s := New(Defaults())
	hopeful := func(losesOut bool) *trial {
		return &trial{Live: true, Suspect: place{Kind: arrival}, Hopeful: true, LosesOut: losesOut, Opened: budgetStart, Aimed: budgetStart}
	}
	diluted, echo := hopeful(true), hopeful(false)
	s.Trials, s.Now = []*trial{diluted, echo}, budgetStart.Add(trailFor-time.Second)
	if s.weakest() != echo {
		t.Error("it is evicted before an echo")
	}
	if own, other := diluted.rest(s.court()), echo.rest(s.court()); own >= other {
		t.Errorf("it rests for %.1f between looks, and an echo for %.1f", own, other)
	}
	s.Now = budgetStart.Add(trailFor)
	if s.weakest() != diluted {
		t.Error("it keeps its room for good")
	}
}
