package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

func TestATrialThatBeganOnFlowsWhichWereGoneMakesWay(t *testing.T) {
	opened := clock.FromSeconds(100)
	for _, c := range []struct {
		after      time.Duration
		live, want bool
	}{{4 * time.Second, true, true}, {2 * time.Second, true, false}, {4 * time.Second, false, false}} {
		harm := seam.Harm{Flow: &seam.Flow{Live: c.live}, At: opened.Add(c.after)}
		if got := (&trial{Opened: opened}).missed(&harm, 0); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
