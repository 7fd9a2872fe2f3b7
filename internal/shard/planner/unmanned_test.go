package planner

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestWeightAtASiteWithNoAgentIsSpreadOverTheOthers(t *testing.T) {
	w, list := newWorld(2, 6, 20), zipf(20)
	for i := range list {
		list[i].Sites = list[i].Sites.With("site0", list[i].Weight/4).With("Site 1", list[i].Weight*3/4)
	}
	w.SetTargets(list)
	w.run(25*time.Second, nil)
	var spread float64
	for _, target := range w.pool.targets {
		spread += float64(target.joint)
	}
	if math.Abs(spread-0.75) > 0.001 {
		t.Errorf("%.3f of the traffic is spread, want 0.75", spread)
	}
	if restored := NewCentre(w.Clone(), list, nil); !slices.Equal(restored.pool.targets, w.pool.targets) {
		t.Error("a restored centre has other shares")
	}
}
