package tally

import (
	"slices"

	"hopscope/internal/shard/topo"
)

// No fault makes a flow quicker. If one gains what another between the same ends has just lost, they have swapped ways back.

// swapWithin is the most seconds by which two flows may show one change apart.
const swapWithin = 25

// noteSwap counts a flow that has become quicker as moved, if it has swapped. Then any between its ends may have.
func (t *Tally) noteSwap(id topo.FlowID, fall float32, at Second) {
	flow := &t.m.Flows[id]
	all := t.m.DestFlows(flow.Dest)
	if !slices.ContainsFunc(all, func(other topo.FlowID) bool {
		d := &t.Flows[other].Delay
		return t.m.Flows[other].Site == flow.Site && d.Run > 0 && at-Second(d.SlowSince) <= swapWithin && max(d.Excess-fall, fall-d.Excess) < fall/4
	}) {
		return
	}
	t.News.Moves++
	for _, other := range all {
		if t.m.Flows[other].Site == flow.Site {
			t.Flows[other].Delay.Unsure = true
		}
	}
}
