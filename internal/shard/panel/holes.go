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
	holes := p.holes()
	p.Map.WarmLinkFlows(holes)
	for _, id := range holes {
		p.addHole(reach, id)
	}
	return reach
}

// before returns the fewest hops to the start of one of the place's links, from each address within widestHole.
// Address 0 stands for the agents. It reports false if any link may be the place's.
func (p place) before() (hops map[topo.AddrID]uint8, bounded bool) {
	hops = map[topo.AddrID]uint8{}
	var ring []topo.AddrID
	reach := func(addr topo.AddrID, n uint8) {
		if _, known := hops[addr]; !known {
			hops[addr], ring = n, append(ring, addr)
		}
	}
	for _, m := range p.matches {
		if m.near == nil && m.far == nil {
			return nil, false
		}
		for _, near := range m.near {
			reach(near, 0)
		}
		if slices.ContainsFunc(m.sources, p.Map.IsSource) {
			reach(0, 0)
		}
		for i := 0; m.near == nil && i < len(m.far); i++ {
			for _, id := range p.Map.In(m.far[i]) {
				reach(p.Map.Links[id].Near, 0)
			}
		}
	}
	for n := uint8(1); n <= widestHole; n++ {
		inner := ring
		ring = nil
		for _, addr := range inner {
			for _, id := range p.Map.In(addr) {
				reach(p.Map.Links[id].Near, n)
			}
		}
	}
	return hops, true
}

// addHole adds the part of a hole's traffic that likely goes through the place.
func (p place) addHole(reach *seam.Reach, id topo.LinkID) {
	hole, flows := &p.Map.Links[id], p.Map.LinkFlows(id)
	if len(flows) == 0 {
		return
	}
	// Only the ways that start at an agent depend on the flow, so most holes are weighed once.
	part, bySite := p.partThrough(&p.Map.Flows[flows[0]], id)
	if part == 0 && !bySite {
		return
	}
	parts := map[topo.SiteID]float64{}
	for _, flow := range flows {
		f := &p.Map.Flows[flow]
		if bySite {
			if _, known := parts[f.Site]; !known {
				parts[f.Site], _ = p.partThrough(f, id)
			}
			part = parts[f.Site]
		}
		if part > 0 && p.probed(flow) && !p.crossedBy(flow) && !silentBefore(&f.Path, id, hole.Hidden) {
			reach.Share += part * float64(p.censusShare(flow))
		}
	}
}

// partThrough is the part of the ways across a flow's hole that go through the place. It also reports whether another site's may differ.
func (p place) partThrough(f *topo.Flow, hole topo.LinkID) (part float64, bySite bool) {
	l := &p.Map.Links[hole]
	w := filling{place: p, flow: f, hole: hole, to: l.Near}
	through, all := w.waysBack(l.Far, int(l.Hidden)+1)
	if through == 0 {
		return 0, w.bySite
	}
	return through / all, w.bySite
}

// holes returns the links with hidden hops that start just before the place, and end at it or soon after, in id order.
func (p place) holes() (holes []topo.LinkID) {
	before, bounded := p.before()
	spans := func(l *topo.Link) bool {
		if l.Hidden == 0 || l.Hidden > widestHole {
			return false
		}
		hops, leads := before[l.Near]
		return !bounded || leads && hops <= l.Hidden
	}
	var ends []topo.AddrID
	for _, m := range p.matches {
		if ends = append(ends, m.far...); m.far == nil {
			ends = append(ends, m.near...)
		}
	}
	for ahead := range widestHole + 1 {
		var next []topo.AddrID
		slices.Sort(ends)
		for _, end := range slices.Compact(ends) {
			p.Map.WarmLinks(p.Map.In(end))
			for _, id := range p.Map.In(end) {
				if spans(&p.Map.Links[id]) {
					holes = append(holes, id)
				}
			}
			if ahead == widestHole {
				continue
			}
			p.Map.WarmLinks(p.Map.Out(end))
			for _, id := range p.Map.Out(end) {
				next = append(next, p.Map.Links[id].Far)
			}
		}
		ends = next
	}
	slices.Sort(holes)
	return slices.Compact(holes)
}

// filling is the search for the ways that could fill a flow's hole.
type filling struct {
	place
	flow *topo.Flow
	hole topo.LinkID
	// to is the hole's near end.
	to topo.AddrID
	// bySite is set once it has met a link from an agent.
	bySite bool
}

// waysBack weighs those that lead back from an address in so many hops.
// Each link counts by its part in the flows into its far end. It returns the weight of those through the place, and of all.
func (w *filling) waysBack(from topo.AddrID, hops int) (through, all float64) {
	if hops == 0 && from == w.to {
		return 0, 1
	}
	// Most ways end nowhere near, which one look-up shows.
	if hops <= 0 || hops == 1 && !w.adjoins(w.to, from) {
		return 0, 0
	}
	arrivals := 0.0
	for _, in := range w.arrivalsAt(from) {
		if in.link == w.hole {
			continue
		}
		w.bySite = w.bySite || in.near == 0
		if in.near == 0 && in.site != w.flow.Site {
			continue
		}
		crossing, some := w.waysBack(in.near, hops-int(in.hidden)-1)
		if some > 0 && slices.ContainsFunc(w.matches, func(m match) bool { return m.fits(w.flow, &w.Map.Links[in.link]) }) {
			crossing = some
		}
		n := float64(in.flows)
		through, all, arrivals = through+n*crossing, all+n*some, arrivals+n
	}
	return through / max(arrivals, 1), all / max(arrivals, 1)
}

// adjoins reports whether a link with no hole leads from one address to another.
func (d *Desk) adjoins(near, far topo.AddrID) bool {
	if near == 0 {
		return d.Map.FindLink(0, far, 0) != 0
	}
	_, found := slices.BinarySearch(d.Map.Prev(far), near)
	return found
}

// An arrival is a link that some flows take into an address. Site is that of the first, if it comes from an agent.
type arrival struct {
	link   topo.LinkID
	near   topo.AddrID
	site   topo.SiteID
	flows  uint32
	hidden uint8
}

// arrivalsAt keeps its answer until the next CatchUp, since many holes end at the same few addresses.
func (d *Desk) arrivalsAt(addr topo.AddrID) []arrival {
	list, known := d.arrivals.Get(addr)
	if known {
		return list
	}
	links := d.Map.In(addr)
	list = make([]arrival, 0, len(links))
	d.Map.WarmLinkFlows(links)
	for _, id := range links {
		l, flows := &d.Map.Links[id], d.Map.LinkFlows(id)
		if len(flows) == 0 {
			continue
		}
		in := arrival{link: id, near: l.Near, flows: uint32(len(flows)), hidden: l.Hidden}
		if l.Near == 0 {
			in.site = d.Map.Flows[flows[0]].Site
		}
		list = append(list, in)
	}
	d.arrivals.Set(addr, list)
	return list
}

// silentBefore reports whether all the hidden hops of a path's link were asked in vain. They are then other routers than those that answer.
func silentBefore(p *topo.Path, link topo.LinkID, hidden uint8) bool {
	hops := uint64(1<<hidden-1) << (p.TTL[slices.Index(p.Links(), link)] - 1 - hidden)
	return p.Unheard&hops == hops
}
