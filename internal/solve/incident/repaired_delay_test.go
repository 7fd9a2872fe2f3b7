package incident

import (
	"testing"
	"time"
)

func TestTheShiftOfAnOldDrainGoesWhenTheDelayIsBack(t *testing.T) {
	b := newBench(1, 1, 20*time.Millisecond, during(40, 1))
	g := b.unplace()
	for _, w := range g.Members {
		w.HopRTTsMs = nil
	}
	g.ShiftMs = 0.7
	b.mustBeOpenAt(t, 39)
	b.mustClearBy(t, 80)
}
