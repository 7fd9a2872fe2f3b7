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
