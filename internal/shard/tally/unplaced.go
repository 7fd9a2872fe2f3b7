package tally

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"hopscope/internal/shard/topo"
)

// vague holds the flows whose paths are restless, or skip a router. What they owe will be unplaced when they pay it.
// It follows from the map and the counts, so no checkpoint holds it.
type vague struct {
	flows bitset.BitSet
	// owed sums their owedUnplaced.
	owed uint64
}

// owedUnplaced is what a flow adds to the unplaced probes, if its path is vague.
func (f *Flow) owedUnplaced() uint64 {
	if !f.Answered || f.Echo {
		return 0
	}
	return uint64(f.Sent)
}

func (t *Tally) dropVague(id topo.FlowID) {
	if t.vague.flows.Test(uint(id)) {
		t.vague.flows.Clear(uint(id))
		t.vague.owed -= t.Flows[id].owedUnplaced()
	}
}

// recountVague follows a result, and is given the flow's owedUnplaced from before it.
func (t *Tally) recountVague(id topo.FlowID, before uint64) {
	if t.vague.flows.Test(uint(id)) {
		t.vague.owed += t.Flows[id].owedUnplaced() - before
	}
}

// reviewVague goes by the flow's present path.
func (t *Tally) reviewVague(id topo.FlowID) {
	t.dropVague(id)
	path := &t.m.Flows[id].Path
	if path.Restless || slices.ContainsFunc(path.Links(), t.m.Skips) {
		t.vague.flows.Set(uint(id))
		t.vague.owed += t.Flows[id].owedUnplaced()
	}
}

// CountUnplaced is Unplaced with what flows have yet to pay in for paths that are restless, or skip a router.
func (t *Tally) CountUnplaced() uint64 {
	for id := range t.m.Reskipped {
		t.reviewVague(id)
	}
	return t.Unplaced + t.vague.owed
}
