package panel

import (
	"cmp"
	"maps"
	"math/bits"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// place is some matches, in the map's terms.
type place struct {
	*Desk
	matches []match
}

type match struct {
	// near and far are sorted. A list that allows every address is nil.
	near, far []topo.AddrID
	// sources are the near addresses as a flow's first step has them.
	sources []topo.IP
	hidden  bool
}

func (d *Desk) place(matches []seam.Match) place {
	p := place{Desk: d}
	for _, m := range matches {
		resolved := match{near: d.resolve(m.Near), far: d.resolve(m.Far), hidden: m.Hidden}
		if slices.Contains(m.Far, netip.Addr{}) {
			resolved.far = slices.Insert(resolved.far, 0, 0)
		}
		for _, addr := range m.Near {
			resolved.sources = append(resolved.sources, topo.IPOf(addr))
		}
		p.matches = append(p.matches, resolved)
	}
	return p
}

func (d *Desk) resolve(addrs []netip.Addr) []topo.AddrID {
	if len(addrs) == 0 {
		return nil
	}
	ids := []topo.AddrID{}
	for _, addr := range addrs {
		ids = d.findAddrs(ids, addr)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func allows(ids []topo.AddrID, id topo.AddrID) bool {
	_, found := slices.BinarySearch(ids, id)
	return ids == nil || found
}

// fits takes a link with no Far as the end of the path.
func (m *match) fits(f *topo.Flow, l *topo.Link) bool {
	return allows(m.far, l.Far) && (!m.hidden || l.Hidden > 0) &&
		(allows(m.near, l.Near) || l.Near == 0 && slices.Contains(m.sources, f.Tuple.Src))
}

// crossing returns the TTLs of both ends of the flow's first step through the place, if it has one.
func (p place) crossing(f *topo.Flow) (from, to int, crosses bool) {
	if len(p.matches) == 0 {
		return 0, 0, false
	}
	end := topo.Link{Hidden: f.Path.Tail}
	for i := range f.Path.Len + 1 {
		l := &end
		if i < f.Path.Len {
			l = &p.Map.Links[f.Path.Link[i]]
			end.Near = l.Far
		}
		to = from + int(l.Hidden) + 1
		for j := range p.matches {
			if p.matches[j].fits(f, l) {
				return from, to, true
			}
		}
		from = to
	}
	return 0, 0, false
}

func (p place) crossedBy(id topo.FlowID) bool {
	_, _, crosses := p.crossing(&p.Map.Flows[id])
	return crosses
}

// lists returns lists that hold every flow through the place. They may overlap, and hold others.
func (p place) lists() (lists [][]topo.FlowID) {
	p.eachList(func(list []topo.FlowID, _ bool) { lists = append(lists, list) })
	return lists
}

// eachList gives those lists, and says of each whether all its flows surely cross.
func (p place) eachList(give func(list []topo.FlowID, sure bool)) {
	for i := range p.matches {
		m := &p.matches[i]
		add := func(links []topo.LinkID) {
			p.Map.WarmLinkFlows(links)
			for _, id := range links {
				if l := &p.Map.Links[id]; m.mayFit(l) {
					give(p.Map.LinkFlows(id), l.Near != 0)
				}
			}
		}
		switch {
		case m.far != nil && !allows(m.far, 0):
			for _, id := range m.far {
				add(p.Map.In(id))
			}
		case m.near != nil:
			for _, id := range m.near {
				add(p.Map.Out(id))
				give(p.Map.EndingAt(id), false)
			}
			for _, src := range m.sources {
				for _, agent := range p.Map.AgentsAt(src) {
					give(p.agentList(agent), false)
				}
			}
		default:
			for _, list := range p.everyFlow() {
				give(list, false)
			}
		}
	}
}

// mayFit allows any link from an agent, whose source only its flows show.
func (m *match) mayFit(l *topo.Link) bool {
	return allows(m.far, l.Far) && (!m.hidden || l.Hidden > 0) && (l.Near == 0 || allows(m.near, l.Near))
}

func (d *Desk) everyFlow() (lists [][]topo.FlowID) {
	for site := range topo.SiteID(len(d.Map.Sites)) {
		lists = append(lists, d.Map.SiteList(site))
	}
	return lists
}

func (d *Desk) agentList(agent topo.AgentID) (ids []topo.FlowID) {
	d.Map.AgentFlows(agent).Iterate(func(id uint32) bool {
		ids = append(ids, topo.FlowID(id))
		return true
	})
	return ids
}

// flows returns the flows through the place that are still probed, in id order.
func (p place) flows() (ids []topo.FlowID) {
	p.Map.Union(p.lists()...).Iterate(func(i uint32) bool {
		if id := topo.FlowID(i); p.crossedBy(id) && p.probed(id) {
			ids = append(ids, id)
		}
		return true
	})
	return ids
}

// probed reports whether the flow crosses the seam, and may have more results to come.
func (d *Desk) probed(id topo.FlowID) bool {
	f := &d.Map.Flows[id]
	return d.shown(id) && !f.Abroad() && (!f.Guest || d.Tally.Flows[id].Echo) && (f.Recorded && d.current(id) || d.live(id))
}

// flowsTo returns the flows that stand for a destination's traffic, in id order.
// One with no plan yet is taken for an average flow, which may carry far more than the whole of a light destination.
func (d *Desk) flowsTo(dest netip.Addr) (ids []topo.FlowID) {
	id := d.Map.FindDest(dest)
	if id == 0 {
		return nil
	}
	ids = slices.DeleteFunc(slices.Sorted(slices.Values(d.Map.DestFlows(id))), func(id topo.FlowID) bool { return !d.probed(id) })
	if slices.ContainsFunc(ids, func(id topo.FlowID) bool { return d.Flows[id].Planned > 0 }) {
		return slices.DeleteFunc(ids, func(id topo.FlowID) bool { return d.Flows[id].Planned == 0 })
	}
	return ids
}

func (d *Desk) census(ids []topo.FlowID) *seam.Reach {
	reach, sites, senders, shares := new(seam.Reach), map[string]bool{}, map[string]bool{}, map[netip.Prefix]float32{}
	// A new flow to an agent is not known as such until its first result, but others to that agent are.
	agents := map[netip.Addr]bool{}
	for _, id := range ids {
		if d.Tally.Flows[id].Peer {
			agents[d.Map.Flows[id].Tuple.Dst.Addr()] = true
		}
	}
	for _, id := range ids {
		f, share := &d.Map.Flows[id], d.censusShare(id)
		reach.Flows, reach.Share = reach.Flows+1, reach.Share+float64(share)
		if !d.Tally.Flows[id].Peer && !agents[f.Tuple.Dst.Addr()] {
			senders[d.Map.Sites[f.Site].Name] = true
		}
		if d.Map.ByEgress(f) {
			continue
		}
		sites[d.Map.Sites[f.Site].Name] = true
		if !d.Tally.Flows[id].Peer {
			prefix := d.Prefix(f.Dest)
			if _, seen := shares[prefix]; !seen {
				reach.PrefixCount += d.partOf(f)
			}
			shares[prefix] += share
		}
	}
	reach.Sites, reach.Senders = slices.Sorted(maps.Keys(sites)), slices.Sorted(maps.Keys(senders))
	heaviest := slices.SortedFunc(maps.Keys(shares), func(a, b netip.Prefix) int {
		if by := cmp.Compare(shares[b], shares[a]); by != 0 {
			return by
		}
		return a.Compare(b)
	})
	reach.Prefixes = slices.Clone(heaviest[:min(len(heaviest), seam.MaxPrefixes)])
	return reach
}

// partOf is the shard's part in watching a flow's destination.
func (d *Desk) partOf(f *topo.Flow) float64 {
	if f.Recorded {
		return 1 / float64(1+bits.OnesCount16(d.Map.Dests[f.Dest].Elsewhere))
	}
	return d.Planner.PartOf(f.Tuple.Dst.Addr())
}

// planned appends the flows across a place that have steady probes. There may be thousands of
// policed places, so it trusts the list of a link that fits, and reads no path there.
func (d *Desk) planned(ids []topo.FlowID, m seam.Match) []topo.FlowID {
	p := d.place([]seam.Match{m})
	p.eachList(func(list []topo.FlowID, sure bool) {
		for _, id := range list {
			if f := &d.Flows[id]; (f.Rate > 0 || f.Looks == 0 && f.Planned > 0) && (sure || p.crossedBy(id)) {
				ids = append(ids, id)
			}
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}
