package server

import (
	"io"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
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

func TestASlowCheckpointReadsItsEntriesBackFromTheLog(t *testing.T) {
	c, f := startCluster(t, 1, Config{CheckpointInterval: time.Hour}), feed{t: t}
	m := c[0]
	f.send(c)
	c.settle()
	m.applying.Lock()
	begun := m.startCheckpoint()
	m.applying.Unlock()
	f.send(c)
	c.settle()
	// This stands for the entries that fill its memory. The log has the true one.
	m.applying.Lock()
	begun.Add(m.applied+1, make([]byte, 64<<20))
	m.applying.Unlock()
	f.send(c)
	want := c.settle().ResultsCounted
	must(0, m.save(t.Context(), begun))
	must(0, m.ledger.ReadCheckpoint(slices.Max(m.ledger.Checkpoints()), func(r io.Reader) error {
		if got := must(tier.ReadCheckpoint(r, 0)).State.Totals.Results; got != want {
			t.Errorf("the checkpoint has %d results, of %d", got, want)
		}
		return nil
	}))
}

func TestLargeCheckpointsAreRareAndNodesStillMeet(t *testing.T) {
	for _, c := range []struct {
		size       int64
		cost, want time.Duration
	}{
		{1 << 20, 20 * time.Millisecond, 1875 * time.Millisecond},
		{1 << 20, time.Second, 7500 * time.Millisecond},
		{1 << 20, time.Hour, time.Minute},
		{100 << 20, 300 * time.Millisecond, 15 * time.Second},
		{840 << 20, 2 * time.Second, DefaultCheckpointInterval},
		{1 << 40, time.Hour, DefaultCheckpointInterval},
	} {
		if got := checkpointPeriod(c.size, c.cost, DefaultCheckpointInterval); got != c.want {
			t.Errorf("%+v: the period is %v", c, got)
		}
	}
}
