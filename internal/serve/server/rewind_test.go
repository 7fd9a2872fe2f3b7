package server

import (
	"sync/atomic"
	"testing"

	"hopscope/internal/tier"
)

func TestACopyThatTheLogWrecksGoesOnFromItsCheckpoint(t *testing.T) {
	var armed atomic.Bool
	var poison atomic.Uint64
	wreck := func(c *tier.Copy, it *tier.Item) *tier.Item {
		if it.Cut != nil && c.ID != tier.Solver && armed.Load() {
			poison.CompareAndSwap(0, it.Index)
		}
		for it.Index == poison.Load() && c.ID != tier.Solver && (c.Unsound == nil || c.Listening) {
			c.Index--
			_ = c.Take(&tier.Item{Index: c.Index + 1, Output: &tier.Output{Shard: tier.Solver}}) // Unsound says the same.
		}
		return it
	}
	c, f := newCluster(t, 1, Config{}), feed{t: t}
	c[0].settings.Tamper, c[0].settings.TamperReplay = wreck, wreck
	f.send(c.start())
	f.check(c)
	eventually(t, "a checkpoint", func() bool { return c[0].Checkpoint(t.Context()) == nil })
	before := c[0].bookGeneration()
	armed.Store(true)
	eventually(t, "the wreck", func() bool { return poison.Load() != 0 })
	eventually(t, "a handover", func() bool { return c[0].bookGeneration() > before })
	f.send(c)
	f.check(c)
	f.awaitAnswer(c[0])
}

func (m *member) bookGeneration() (n int) {
	m.host.Inspect(func(b *tier.Book) { n = b.Generation })
	return n
}
