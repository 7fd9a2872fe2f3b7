package panel

import (
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// widestHole is the most hops in a row that a census guesses.
const widestHole = 2

// reach is the census of the flows through the place. Its share takes in those whose traces have a hole there.
func (p place) reach() *seam.Reach {
	reach := p.census(p.flows())
	for _, id := range p.holes() {
		hole, parts := &p.Map.Links[id], map[topo.SiteID]float64{}
		for _, flow := range p.Map.LinkFlows(id) {
			f := &p.Map.Flows[flow]
			part, known := parts[f.Site]
			if !known {
				if through, all := p.waysBack(f, hole.Far, hole.Near, int(hole.Hidden)+1, id); through > 0 {
					part = through / all
				}
				parts[f.Site] = part
			}
			if part > 0 && p.probed(flow) && !p.crossedBy(flow) && !silentBefore(&f.Path, id, hole.Hidden) {
				reach.Share += part * float64(p.censusShare(flow))
			}
		}
	}
	return reach
}

// holes returns the links with hidden hops that end at the place or soon after it, in id order.
func (p place) holes() (holes []topo.LinkID) {
	var ends []topo.AddrID
	for _, m := range p.matches {
		if ends = append(ends, m.far...); m.far == nil {
			ends = append(ends, m.near...)
		}
	}
	for range widestHole + 1 {
		var next []topo.AddrID
		slices.Sort(ends)
		for _, end := range slices.Compact(ends) {
			for _, id := range p.Map.In(end) {
				if hidden := p.Map.Links[id].Hidden; hidden > 0 && hidden <= widestHole {
					holes = append(holes, id)
				}
			}
			for _, id := range p.Map.Out(end) {
				next = append(next, p.Map.Links[id].Far)
			}
		}
		ends = next
	}
	slices.Sort(holes)
	return slices.Compact(holes)
}

// waysBack weighs the ways that could fill a flow's hole, which lead from one address back to another in so many hops.
// Each link counts by its part in the flows into its far end. It returns the weight of those through the place, and of all.
func (p place) waysBack(f *topo.Flow, from, to topo.AddrID, hops int, hole topo.LinkID) (through, all float64) {
	if hops == 0 && from == to {
		return 0, 1
	}
	if hops <= 0 {
		return 0, 0
	}
	arrivals := 0.0
	for _, id := range p.Map.In(from) {
		l, flows := &p.Map.Links[id], p.Map.LinkFlows(id)
		if id == hole || len(flows) == 0 || l.Near == 0 && p.Map.Flows[flows[0]].Site != f.Site {
			continue
		}
		crossing, some := p.waysBack(f, l.Near, to, hops-int(l.Hidden)-1, hole)
		if slices.ContainsFunc(p.matches, func(m match) bool { return m.fits(f, l) }) {
			crossing = some
		}
		n := float64(len(flows))
		through, all, arrivals = through+n*crossing, all+n*some, arrivals+n
	}
	return through / max(arrivals, 1), all / max(arrivals, 1)
}

// silentBefore reports whether all the hidden hops of a path's link were asked in vain. They are then other routers than those that answer.
func silentBefore(p *topo.Path, link topo.LinkID, hidden uint8) bool {
	hops := uint64(1<<hidden-1) << (p.TTL[slices.Index(p.Links(), link)] - 1 - hidden)
	return p.Unheard&hops == hops
}
