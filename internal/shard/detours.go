package shard

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// blindHops unknown hops in a row can hold a fault, and the routers that would show it to be near.
const blindHops = 4

// A Detour is a flow that is being probed from a site with egresses.
type Detour struct {
	Site, Egress string
	Goal
	// Unbound is set if it goes as traffic does, and so shows only that Egress is in use.
	Unbound bool
	// Crosses is set if it meets the places, and Through if it is traced all the way.
	Crosses, Through bool
	// Arrives is set if it shows the address of their far end, from whatever router, and Nears if it may pass that router at all.
	Arrives, Nears bool
	// Unanswered is set if it was probed, and neither a probe nor a trace ever got through. Only such a one is listed after it has Ended.
	Unanswered, Ended bool
	Course            Course
	// Hashed is the part of its header that routers are sure to hash.
	Hashed     topo.Tuple
	Sent, Lost int
	RTTMs      float64
}

// WayOut is one egress of a site.
type WayOut struct {
	Site, Egress string
	Astray       bool
	// Round counts its flows, up to ManyFlows, that are traced to the last routers which others reach across the fault.
	Round int
}

func (s *Shard) detours(f *Finding, q *Question) {
	r, index, wanted := s.courses(), s.indexFaults(q.Places), map[topo.SiteID]bool{}
	f.Vicinity = r.vicinity(r.mayHold(index, q), q.Since, farHops)
	// A fault on a link that an egress leaves by may meet any of its flows, as one member of a bundle does.
	faultyExit := map[*egress]bool{}
	for _, name := range q.Sites {
		site := s.topo.FindSite(name)
		for _, e := range r.egresses.of(site) {
			f.WaysOut, wanted[site] = append(f.WaysOut, WayOut{name, e.name, e.leavesBy != nil, r.tracedBehind(e, f.Vicinity)}), true
			faultyExit[e] = slices.ContainsFunc(e.flows, func(flow *topo.Flow) bool {
				at := index.meets(flow)
				return at >= 0 && at <= r.egresses.wayOut(flow).inside && s.topo.Links[flow.Path.Link[at]].Hidden == 0
			})
		}
	}
	fars := map[topo.AddrID]bool{}
	farRouters := map[netip.Addr]bool{}
	for _, p := range q.Places {
		for _, l := range p.Links {
			fars[s.topo.FindAddr(l.Far)], farRouters[s.chart.Router(l.Far)] = true, true
			if s.knowsHop(l.Far) {
				f.Mapped = append(f.Mapped, l.Far)
			}
		}
	}
	flows, hosts := r.endingAt(q.Lasts), map[topo.DestID]bool{}
	for _, addr := range q.Dests {
		dest := s.topo.FindDest(addr.Addr())
		hosts[dest] = true
		for _, id := range s.topo.DestFlows(dest) {
			flows.Add(uint32(id))
		}
	}
	for id := range flowsIn(flows) {
		flow := &s.topo.Flows[id]
		by := r.egresses.byAgent[flow.Agent]
		if !wanted[flow.Site] || by == nil && !hosts[flow.Dest] {
			continue
		}
		if by != nil && s.live(flow) && by.fallsThrough(s.firstHops(flow)) {
			f.Detours = append(f.Detours, Detour{Site: s.topo.Sites[flow.Site].Name, Egress: by.name, Goal: r.goal(flow), Unanswered: true, Ended: true})
			continue
		}
		if s.listed(id) && s.live(flow) {
			d := r.detour(id)
			d.Crosses = index.meets(flow) >= 0 || faultyExit[by]
			d.Arrives = slices.ContainsFunc(flow.Path.Links(), func(l topo.LinkID) bool { return fars[s.topo.Links[l].Far] })
			d.Nears = slices.ContainsFunc(flow.Path.Links(), func(l topo.LinkID) bool { return farRouters[s.chart.Router(s.topo.Addr(s.topo.Links[l].Far))] })
			f.Detours = append(f.Detours, d)
		} else if by != nil && s.listed(id) && s.unanswered(id) {
			d := r.detour(id)
			d.Ended = true
			f.Detours = append(f.Detours, d)
		}
	}
}

// mayHold returns the links that may hold the fault. On the way into a silent router, it lies before all that router's ways out.
func (r *courses) mayHold(index placeIndex, q *Question) map[topo.LinkID][]int {
	if !q.IntoSilence {
		return index.byLink
	}
	links, routers := maps.Clone(index.byLink), r.brinksOf(q.Places)
	for id := range topo.LinkID(len(r.topo.Links)) {
		if links[id] == nil && r.leavesBrink(routers, &r.topo.Links[id]) {
			links[id] = []int{0}
		}
	}
	for _, p := range q.Places {
		for _, named := range p.Links {
			for _, id := range r.waysIntoHole(named) {
				links[id] = []int{0}
			}
		}
	}
	return links
}

// waysIntoHole returns the links from a link's near end to its first hidden router, where other traces show that router.
func (s *Shard) waysIntoHole(named verdict.Link) (ids []topo.LinkID) {
	for _, last := range s.topo.In(s.topo.FindAddr(named.Far)) {
		l := &s.topo.Links[last]
		if l.Near == 0 || int(l.Hidden)+1 != named.HiddenHops {
			continue
		}
		for _, id := range s.topo.In(l.Near) {
			if s.chart.Router(s.topo.Addr(s.topo.Links[id].Near)) == s.chart.Router(named.Near) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// ManyFlows all miss one branch in 16 once in 500 times.
const ManyFlows = 96

func (r *courses) tracedBehind(e *egress, v *Vicinity) (n int) {
	for _, agent := range e.agents {
		for id := range flowsIn(r.topo.AgentFlows(agent)) {
			f := &r.topo.Flows[id]
			if f.Tuple.Proto == evidence.ICMP || !v.endsAt(r.goal(f).Last) || !r.tracedThrough(f) || !r.live(f) {
				continue
			}
			if n++; n == ManyFlows {
				return n
			}
		}
	}
	return n
}

// meets returns the first link of a flow that lies in any of the places, or -1.
func (x placeIndex) meets(f *topo.Flow) int {
	return slices.IndexFunc(f.Path.Links(), func(l topo.LinkID) bool { return x.byLink[l] != nil })
}

// tracedThrough is false where a balancer sprays packets, since one flow then takes every branch and shows none.
func (s *Shard) tracedThrough(f *topo.Flow) bool {
	blind := func(l topo.LinkID) bool { return s.topo.Links[l].Hidden >= blindHops }
	return f.Path.Reached && f.Path.Scattered == 0 && f.Path.Tail < blindHops && !slices.ContainsFunc(f.Path.Links(), blind)
}

func (s *Shard) unanswered(id topo.FlowID) bool {
	counts := &s.tally.Flows[id]
	return counts.Tried > 0 && !counts.Answered && !s.topo.Flows[id].Path.Reached
}

func (r *courses) detour(id topo.FlowID) Detour {
	flow, counts, line := &r.topo.Flows[id], &r.tally.Flows[id], r.tally.Timeline()
	way := r.egresses.wayOut(flow)
	d := Detour{Site: r.topo.Sites[flow.Site].Name, Egress: way.egress, Goal: r.goal(flow), Unbound: r.egresses.byAgent[flow.Agent] == nil}
	if d.Unbound {
		return d
	}
	d.Course, d.Through = slices.Clone(r.of(flow)), r.tracedThrough(flow)
	if d.Hashed = flow.Tuple; flow.Tuple.Proto == evidence.ICMP {
		d.Hashed = topo.Tuple{Src: flow.Tuple.Src, Dst: flow.Tuple.Dst}
	}
	// A pinned flow that has never been answered may only have met a filter.
	if d.Unanswered = r.unanswered(id); !counts.Answered {
		return d
	}
	for bin := line.Bin(line.Now - uplinkSeconds); bin < line.Len(); bin++ {
		c := line.Cell(counts, bin)
		d.Sent, d.Lost = d.Sent+int(c.Sent), d.Lost+int(c.Lost)
	}
	if counts.Delay.Samples > 0 && d.Lost < d.Sent {
		d.RTTMs = roundTrip(&counts.Delay)
	}
	return d
}
