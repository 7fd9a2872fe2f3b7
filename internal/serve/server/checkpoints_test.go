package server

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestANodeThatIsFetchingTheLogStartsNoCheckpoint(t *testing.T) {
	c := startCluster(t, 2, Config{})
	n := c[0]
	// starts gives the node a cut of some age, when a checkpoint is overdue.
	starts := func(age time.Duration) bool {
		eventually(t, "the last checkpoint to end", func() bool { return !n.checkpoints.underWay.Load() })
		n.applying.Lock()
		defer n.applying.Unlock()
		last, open := n.checkpoints.last.Swap(0), len(n.checkpoints.open)
		defer n.checkpoints.last.Store(last)
		n.considerCheckpoint(0, clock.Now().Add(-age))
		return len(n.checkpoints.open) > open
	}
	eventually(t, "a node that has the whole log to start one, however late it applies", func() bool { return starts(time.Minute) })
	c[1].stop()
	eventually(t, "the node to lose its leader", func() bool { return n.ledger.Status().Leader == "" })
	if starts(3 * time.Second) {
		t.Error("a node that is not current fetches shards")
	}
	eventually(t, "a cut that is on time to start one", func() bool { return starts(0) })
}
