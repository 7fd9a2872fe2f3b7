package tally

import "hopscope/internal/shard/topo"

// A restless path hides hops that its probes may well have crossed one at a time. Those probes are unplaced.

// noteRestless follows any change to a flow's path.
func (t *Tally) noteRestless(id topo.FlowID) {
	if !t.m.Flows[id].Path.Restless {
		delete(t.Restless, id)
		return
	}
	if t.Restless == nil {
		t.Restless = map[topo.FlowID]bool{}
	}
	t.Restless[id] = true
}

// CountUnplaced is Unplaced with what flows have yet to pay in for paths that are restless, or skip a router.
func (t *Tally) CountUnplaced() uint64 {
	n := t.Unplaced
	add := func(id topo.FlowID) {
		if f := &t.Flows[id]; f.Answered && !f.Echo {
			n += uint64(f.Sent)
		}
	}
	for id := range t.Restless {
		add(id)
	}
	for id := range t.m.SkippingFlows {
		if !t.Restless[id] {
			add(id)
		}
	}
	return n
}
