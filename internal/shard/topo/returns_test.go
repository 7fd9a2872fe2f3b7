package topo_test

import (
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

func TestALiveFlowThatMovesNowAndThenIsNotSprayed(t *testing.T) {
	for want, seconds := range map[string][]float64{"abcD": {1, 60, 120, 240, 260}, "a*cD": {1, 100, 101, 102, 103}} {
		m := topo.New()
		id := m.Define(m.AddAgent("a", "s"), 1, &evidence.FlowDef{Flow: evidence.Flow{Src: addr(1), Dst: addr('D')}})
		for i, at := range seconds {
			m.Trace(id, trace([]string{"abcD", "axcD"}[i%2]), clock.FromSeconds(at))
		}
		if got := spell(m, id); got != want {
			t.Errorf("after traces at %v the path is %s, not %s", seconds, got, want)
		}
	}
}
