package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

// A solver that has skipped the log waits for a handover, and a full disk takes none until a checkpoint has made room.
func TestAShortDiskGetsItsCheckpointWhileTheSolverWaitsForAHandover(t *testing.T) {
	disk := &gibibyte{FS: vfs.Default}
	disk.free.Store(300 << 20)
	var astray atomic.Bool
	c, f := newCluster(t, 1, Config{Ledger: ledger.Config{Retain: time.Hour, FS: disk}}), feed{t: t}
	m := c[0]
	m.settings.Tamper = func(c *tier.Copy, it *tier.Item) *tier.Item {
		if c.ID != tier.Solver || !astray.Load() {
			return it
		}
		c.Expect(0) // No output has that number.
		return &tier.Item{Index: it.Index}
	}
	f.send(c.start())
	f.check(c)
	runs := func() bool { return len(m.host.Shards()[tier.Solver].Loading) == 0 }
	eventually(t, "the solver to run", runs)
	astray.Store(true)
	eventually(t, "the solver to go astray", func() bool { return !runs() })
	eventually(t, "a checkpoint", func() bool { return m.Checkpoint(t.Context()) == nil })
}
