package sim

import (
	"slices"
	"testing"
	"time"
)

// Until it is founded a cluster needs every voter, so one that answered earlier could not lose a minority.
func TestANewClusterAnswersNoReadUntilItIsFounded(t *testing.T) {
	for seed := range uint64(20) {
		err := NewWorld(seed, 3, 0, nil).Play(func(w *World) {
			for waited := 0; w.Reads == 0 && waited < 10_000; waited++ {
				w.run(time.Millisecond)
			}
			if w.Reads == 0 || !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.life.core.Status().Cluster != 0 }) {
				w.failf("%d reads were answered before it was founded", w.Reads)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
