package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Batches 3 to 99 are missing. The log that had them was given up, or else they are in a backlog.
func TestAnAgentRestatesItsPathsOnceIfItsBatchesAreLost(t *testing.T) {
	for _, lost := range []bool{true, false} {
		a, asked := newAbsence(t), map[clock.Time]bool{}
		send := func(seq uint64, age time.Duration) {
			b := &evidence.Batch{ID: a.first.ID, Hello: a.first.Hello, Probes: []evidence.Probes{{Time: a.now.Add(-age), Sent: 1}}}
			b.ID.Seq = seq
			a.Add(b, 0, 1)
		}
		send(1, 0)
		send(2, 0)
		// The first batch after a restore can come before the first new cut.
		a.now = a.now.Add(time.Minute)
		fresh, old := uint64(100), uint64(3)
		second := func() {
			if send(fresh, 0); !lost && old < 100 {
				send(old, time.Minute)
			}
			fresh, old = fresh+1, old+1
			if at := a.planner.Agents[0].Restate; at != 0 {
				asked[at] = true
			}
		}
		a.wait(6*time.Second, time.Second, second)
		soon := len(asked)
		if a.wait(3*time.Minute, time.Second, second); (soon == 1) != lost || len(asked) != soon {
			t.Errorf("with the batches lost (%v), it was asked %d times soon, and %d in all", lost, soon, len(asked))
		}
	}
}
