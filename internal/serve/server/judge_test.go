package server

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/tier"
)

// awaitOverruling checks that the second node's copy is the one to be replaced.
func (f *feed) awaitOverruling(c cluster) {
	eventually(f.t, "a copy to be replaced", func() bool { return c[0].host.Differed()+c[1].host.Differed() > 0 })
	if c[0].host.Differed() > 0 {
		f.t.Fatal("the sound copy was replaced")
	}
	f.send(c)
	f.check(c)
}

func TestCheckpointsDuringADisputeDoNotDecideIt(t *testing.T) {
	c, f, _, decide := spoiltFirst(t)
	for range 3 {
		c[1].awaitDispute(true)
		t.Log("checkpoint:", c[0].Checkpoint(t.Context()))
	}
	decide()
	f.awaitOverruling(c)
	eventually(t, "a checkpoint", func() bool { return c[0].Checkpoint(t.Context()) == nil })
}

func TestACheckpointOfASpoiltCopyDoesNotDecideForIt(t *testing.T) {
	var spoilt atomic.Int32
	spoilt.Store(-1)
	c, f := tamperedPair(t, func(node int, _ *tier.Copy, it *tier.Item) *tier.Item {
		if node != int(spoilt.Load()) {
			return it
		}
		return misplaced(it)
	}), feed{t: t}
	// A checkpoint takes its snapshots from the node that does not lead.
	sound, others := c.leader()
	eventually(t, "a sound checkpoint", func() bool { return sound.Checkpoint(t.Context()) == nil })
	resume := sound.stall()
	spoilt.Store(int32(slices.Index(c, others[0])))
	f.send(others)
	others.settle()
	spoilt.Store(-1)
	// The second must wait for the stalled copy.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for range 2 {
		t.Log("checkpoint:", sound.Checkpoint(ctx))
		others.settle()
	}
	resume()
	f.awaitOverruling(cluster{sound, others[0]})
}
