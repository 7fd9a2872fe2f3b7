package server

import (
	"sync/atomic"
	"testing"

	"hopscope/internal/model/evidence"
	"hopscope/internal/tier"
)

// tamperedPair starts two nodes, which each hold every shard, and whose copies are given what change returns.
func tamperedPair(t *testing.T, change func(node int, it *tier.Item) *tier.Item) cluster {
	c := newCluster(t, 2, Config{})
	for i, m := range c {
		usual := m.settings.Tamper
		m.settings.Tamper = func(c *tier.Copy, it *tier.Item) *tier.Item { return change(i, usual(c, it)) }
	}
	c.start().awaitHosts(c)
	return c
}

func TestACopyThatIsSpoiltAndSpeaksFirstIsOverruled(t *testing.T) {
	var spoil atomic.Bool
	c, f := tamperedPair(t, func(node int, it *tier.Item) *tier.Item {
		var b evidence.Batch
		if node == 0 || !spoil.Load() || evidence.Decode(it.Batch, &b) != nil {
			return it
		}
		// Its results still add up, but on another link.
		b.Traces[0].Hops[0].Addr = b.Traces[0].Hops[0].Addr.Prev()
		spoilt := *it
		spoilt.Batch = evidence.Append(nil, &b)
		return &spoilt
	}), feed{t: t}
	resume := c[0].stall()
	spoil.Store(true)
	f.send(c[1:])
	c[1:].settle()
	spoil.Store(false)
	resume()
	eventually(t, "the spoilt copy to be replaced", func() bool { return c[1].host.Differed() > 0 })
	f.send(c)
	f.check(c)
	if n := c[0].host.Differed(); n != 0 {
		t.Errorf("the sound node counts %d differences", n)
	}
}

func TestACrashOfBothCopiesKeepsTheTotals(t *testing.T) {
	var poisoned [2]atomic.Bool
	c, f := tamperedPair(t, func(node int, it *tier.Item) *tier.Item {
		if it.Batch == nil || !poisoned[node].CompareAndSwap(true, false) {
			return it
		}
		return &tier.Item{Index: it.Index, Output: &tier.Output{Shard: tier.Solver}}
	}), feed{t: t}
	f.send(c)
	f.check(c)
	poisoned[0].Store(true)
	poisoned[1].Store(true)
	// The batches before and after go to the same shard.
	empty := testBatch("site1", 2, 0)
	empty.Probes = nil
	c.do(post(empty), nil)
	c.do(post(traced(testBatch("site1", 3, 0), "100.64.0.1", "100.64.0.2")), nil)
	f.batches++
	f.check(c)
	if c.settle(); poisoned[0].Load() || poisoned[1].Load() {
		t.Error("a copy did not crash")
	}
}
