package server

import (
	"slices"
	"testing"

	"hopscope/internal/model/api"
)

func TestADrainThatFailsLateIsTakenBack(t *testing.T) {
	c := startCluster(t, 3, Config{})
	drained, moved := c[0], false
	eventually(t, "the shards to move", func() bool {
		err := drained.leave(t.Context(), func() error {
			c[1].stop()
			moved = true
			return nil
		})
		if err == nil {
			t.Fatal("it left just after another voter had stopped")
		}
		return moved
	})
	c[1].start()
	eventually(t, "a shard to come back", func() bool {
		return slices.ContainsFunc(c.settle().Shards, func(s api.Shard) bool { return slices.Contains(s.Nodes, drained.addr) })
	})
	eventually(t, "the lead to come back", func() bool {
		for _, m := range c[1:] {
			_ = m.ledger.Drain(t.Context()) // It fails while no other voter will lead.
		}
		return drained.IsLeader()
	})
}
