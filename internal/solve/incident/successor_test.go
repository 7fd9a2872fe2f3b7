package incident

import (
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestTheProbesOfAClosedVerdictStopAfterADayUnseen(t *testing.T) {
	b := newBench(1, 0.1, 0, during(1e6, 0.1))
	b.silent = func(second float64) bool { return second > 10 }
	b.until(700)
	b.Advance(&seam.Cut{Now: at(701), Closed: []verdict.Verdict{{ID: "v-1", Closed: &verdict.Closing{At: at(701)}}}}, &b.world)
	b.Advance(&seam.Cut{Now: at(701 + 86400)}, &b.world)
	if pins := b.Pins(&b.world); pins != nil {
		t.Errorf("%d flows are still pinned", len(pins))
	}
	for _, in := range b.Incidents {
		if in.Open() || in.Listed() && in.Verdict.ID != "v-1" {
			t.Errorf("it has left %+v", in.Verdict)
		}
	}
}
