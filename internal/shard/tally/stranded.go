package tally

import (
	"slices"

	"hopscope/internal/shard/topo"
)

const (
	// A flow may be found stranded after strandedAfter probes, and is looked at once in each strandedEvery seconds.
	strandedAfter, strandedEvery = 3, 2
	// Of the flows to a target or across a link, so many are looked at, and so many with recent results are enough.
	mostLooks, enoughLooks = 1024, 16
)

// noteStranded finds out whether a flow that has never answered is all that shows a dead branch: its trace stops
// at a router from which others go on to its target, and no flows that once worked have died on a link out of there.
func (t *Tally) noteStranded(id topo.FlowID, at Second) {
	f, flow := &t.Flows[id], &t.m.Flows[id]
	if f.Answered || f.Stranded || f.Tried < strandedAfter || at/strandedEvery <= f.Newest/strandedEvery || f.Peer || !flow.Steerable() || flow.Path.Reached || flow.Path.Len == 0 {
		return
	}
	stop := t.m.Links[flow.Path.Link[flow.Path.Len-1]].Far
	kin := t.m.DestFlows(flow.Dest)
	f.Stranded = !slices.ContainsFunc(t.m.Out(stop), t.died) && slices.ContainsFunc(kin[max(0, len(kin)-mostLooks):], func(other topo.FlowID) bool {
		c := t.latest(other)
		return c.Lost < c.Sent && slices.ContainsFunc(t.m.Flows[other].Path.Links(), func(l topo.LinkID) bool { return t.m.Links[l].Near == stop })
	})
}

// died reports whether most of the flows that once worked across a link, and are still probed, have lost their last probes.
func (t *Tally) died(link topo.LinkID) bool {
	flows, probed, dead := t.m.LinkFlows(link), 0, 0
	for i := len(flows) - 1; i >= max(0, len(flows)-mostLooks) && probed < enoughLooks; i-- {
		if c := t.latest(flows[i]); c.Sent > 0 && t.Flows[flows[i]].Answered {
			if probed++; c.Lost == c.Sent {
				dead++
			}
		}
	}
	return 2*dead > probed
}

// latest returns the counts of a flow's newest second, if that is recent.
func (t *Tally) latest(id topo.FlowID) Cell {
	f := &t.Flows[id]
	if SecondOf(t.Now)-f.Newest > RecentSeconds {
		return Cell{}
	}
	return f.cell(fineSlot(f.Newest), t.Spills)
}
