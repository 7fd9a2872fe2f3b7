package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// hearsRouter reports whether a router is heard whose one timed flow is 30 ms late.
func hearsRouter(late time.Duration) bool {
	const excess = 30 * time.Millisecond
	w := &witness{member: &member{Arms: []*arm{{Late: excess}}}, hops: []hopCount{{arm: &arm{TTL: 4, Late: late}, router: hopAddr('n')}}}
	v := lossView(nil)
	v.Symptom, v.Excess = delay, excess
	v.panel, v.byID = []*witness{w}, map[seam.FlowID]*witness{1: w}
	v.muteSlowRouters()
	return len(w.hops) > 0
}

func TestARouterThatIsLateByWholeCrossingsIsHeardOnOneFlow(t *testing.T) {
	for _, late := range []time.Duration{0, 30 * time.Millisecond, 60 * time.Millisecond} {
		if !hearsRouter(late) {
			t.Errorf("it is not heard at %v", late)
		}
	}
}

// Its replies would pass for timely, and the healthy link after it be named.
func TestARouterThatHasBecomeQuickIsNotHeardOnOneFlow(t *testing.T) {
	if hearsRouter(8 * time.Millisecond) {
		t.Error("it is heard")
	}
}
