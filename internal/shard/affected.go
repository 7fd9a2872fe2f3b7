package shard

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/gaissmai/bart"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// A path that nothing has shown for pathLasts before a fault began says nothing of the traffic that it hurts.
const pathLasts = 15 * time.Minute

// Ends are the two ends of a flow. They hold no pointers, since one answer may have 100,000.
type Ends struct {
	// Dest is zero for an agent.
	Goal
	// Site is a place in the finding's Sites, each of which is an evidence.Origin.
	Site uint32
	// Measured is set if the flow has been probed since the fault began.
	Measured bool
}

// current reports whether a flow's path speaks for the time since a fault began.
func (s *Shard) current(id topo.FlowID, since clock.Time) bool {
	return s.listed(id) && since.Sub(max(s.topo.Flows[id].Traced, s.tally.Flows[id].Newest.Time())) <= pathLasts
}

// currentAt is current for a fault's links. If routes left those between a flow's last trace and the fault,
// and it has not been probed since, it may only show where traffic used to go.
func (s *Shard) currentAt(id topo.FlowID, links map[topo.LinkID][]int, since clock.Time) bool {
	flow := &s.topo.Flows[id]
	left := func(l topo.LinkID) bool {
		at := s.topo.Links[l].Left
		return flow.Traced < at && at < since && links[l] != nil
	}
	return s.current(id, since) && (s.tally.Flows[id].Newest >= tally.SecondOf(since) || !slices.ContainsFunc(flow.Path.Links(), left))
}

func (r *courses) ends(id topo.FlowID, from *origins, egress string, since clock.Time) Ends {
	flow := &r.topo.Flows[id]
	ends := Ends{r.goal(flow), from.number(flow.Site, egress), r.tally.Flows[id].Newest >= tally.SecondOf(since)}
	if r.toAgent(flow) {
		ends.Dest, ends.Site = topo.IP{}, from.number(flow.Site, "")
	}
	return ends
}

// indexFaults also takes each link into a named far address that may be the named one, whatever address its near end shows.
func (s *Shard) indexFaults(places []verdict.Place) placeIndex {
	index := s.indexPlaces(places)
	for i, p := range places {
		for n, named := range p.Links {
			// A link's other direction is listed by the same two addresses, and its far one then stands for another link in.
			if out := (verdict.Link{Near: named.Far, Far: named.Near, HiddenHops: named.HiddenHops}); slices.Contains(p.Links[:n], out) {
				for id := range s.reverseLinks([]verdict.Place{{Links: []verdict.Link{out}}}) {
					index.byLink[id] = []int{i}
				}
				continue
			}
			for _, id := range s.silentExits(p, named) {
				index.byLink[id] = []int{i}
			}
			for _, id := range s.topo.In(s.topo.FindAddr(named.Far)) {
				if index.byLink[id] == nil && s.mayBe(named, s.topo.Addr(s.topo.Links[id].Near)) {
					index.byLink[id] = []int{i}
				}
			}
		}
	}
	return index
}

// silentExits returns all ways from a link's near end through silent routers, if the place lists several. The fault then likely lies before they part.
func (s *Shard) silentExits(p verdict.Place, link verdict.Link) (ids []topo.LinkID) {
	router := s.chart.Router(link.Near)
	beside := func(l verdict.Link) bool {
		return l.Far != link.Far && l.HiddenHops > 0 && s.chart.Router(l.Near) == router
	}
	if link.HiddenHops == 0 || !slices.ContainsFunc(p.Links, beside) {
		return nil
	}
	for id, l := range s.topo.Links {
		if l.Hidden > 0 && l.Far != 0 && s.kin(l.Near) == router && !s.isFilled(&l) {
			ids = append(ids, topo.LinkID(id))
		}
	}
	return ids
}

// isFilled reports whether the shard's other traces show a router in a link's one hole, which then was only short of replies.
func (s *Shard) isFilled(l *topo.Link) bool {
	return l.Hidden == 1 && slices.ContainsFunc(s.topo.In(l.Far), func(last topo.LinkID) bool {
		return s.topo.Links[last].Hidden == 0 && s.follows(s.topo.Links[last].Near, s.topo.Addr(l.Near))
	})
}

// follows reports whether some trace shows an address right after a router.
func (s *Shard) follows(addr topo.AddrID, before netip.Addr) bool {
	return slices.ContainsFunc(s.topo.In(addr), func(id topo.LinkID) bool {
		return s.topo.Links[id].Hidden == 0 && s.kin(s.topo.Links[id].Near) == s.chart.Router(before)
	})
}

// brinks are the routers at which some places go into silence.
type brinks map[netip.Addr]bool

func (s *Shard) brinksOf(places []verdict.Place) brinks {
	routers := brinks{}
	for _, p := range places {
		for _, l := range p.Links {
			routers[s.chart.Router(l.Near)] = routers[s.chart.Router(l.Near)] || l.HiddenHops > 0
		}
	}
	return routers
}

func (s *Shard) leavesBrink(routers brinks, l *topo.Link) bool {
	return l.Hidden > 0 && l.Near != 0 && l.Far != 0 && routers[s.kin(l.Near)]
}

// intoSilence returns the flows whose next hop is hidden after a router at which one of the places goes into silence.
func (s *Shard) intoSilence(places []verdict.Place) *roaring.Bitmap {
	routers, flows := s.brinksOf(places), roaring.New()
	for id, l := range s.topo.Links {
		leaves := s.leavesBrink(routers, &l)
		if l.Far == 0 || !leaves && !routers[s.kin(l.Far)] {
			continue
		}
		for _, flow := range s.topo.LinkFlows(topo.LinkID(id)) {
			if p := &s.topo.Flows[flow].Path; leaves || p.Tail > 0 && p.Len > 0 && p.Link[p.Len-1] == topo.LinkID(id) {
				flows.Add(uint32(flow))
			}
		}
	}
	return flows
}

// mayBe reports whether a step from near to a link's far address may take that link. Most routers answer from the link in, which settles it.
// One also seems to answer from its link out while the addresses before it have yet to be joined.
func (s *Shard) mayBe(link verdict.Link, near netip.Addr) bool {
	answers := s.Routers[link.Far].Answers
	if answers == seam.ByLinkOut {
		return !s.Routers[near].ID.IsValid() || !s.Routers[link.Near].ID.IsValid()
	}
	return answers != seam.ByOneAddress
}

// across returns the flows on any of the links.
func (s *Shard) across(links map[topo.LinkID][]int) *roaring.Bitmap {
	var lists [][]topo.FlowID
	for l := range links {
		lists = append(lists, s.topo.LinkFlows(l))
	}
	return s.topo.Union(lists...)
}

// crossing finds the flows that meet the places, and the branches that lead across them.
func (s *Shard) crossing(f *Finding, q *Question) {
	index, r, from := s.indexFaults(q.Places), s.courses(), s.origins()
	links := index.byLink
	if q.Back {
		links = s.reverseLinks(q.Places)
	}
	for id := range links {
		f.Joined, f.Left = max(f.Joined, s.topo.Links[id].Joined), max(f.Left, s.topo.Links[id].Left)
	}
	flows := s.across(links)
	if q.IntoSilence {
		flows = s.intoSilence(q.Places)
	}
	if !q.Back {
		s.addEnds(flows, index)
	}
	wanted := s.destsFor(q.Prefixes)
	for id := range s.warmed(flows) {
		flow := &s.topo.Flows[id]
		switch way := r.egresses.wayOut(flow); {
		case way.bound:
			f.Found = true
		case !s.currentAt(id, links, q.Since):
		case q.Prefixes != nil && !wanted[flow.Dest]:
			from.number(flow.Site, way.egress)
		default:
			f.Ends = append(f.Ends, r.ends(id, &from, way.egress, q.Since))
		}
	}
	if f.Sites = from.names; !q.Bare {
		f.Vicinity = r.vicinity(links, q.Since, sprayedHops)
	}
}

// addEnds adds the flows of the places that are only sites or prefixes.
func (s *Shard) addEnds(flows *roaring.Bitmap, index placeIndex) {
	for site := range index.bySite {
		if id := s.topo.FindSite(site); id != 0 {
			flows.Or(s.topo.SiteFlows(id))
		}
	}
	for dest := range s.destsFor(slices.Collect(maps.Keys(index.byPrefix))) {
		for _, id := range s.topo.DestFlows(dest) {
			index.visit(&s.topo.Flows[id], func(int) { flows.Add(uint32(id)) })
		}
	}
}

// destsFor returns the destinations that lie in some prefixes, or stand for them.
func (s *Shard) destsFor(prefixes []netip.Prefix) map[topo.DestID]bool {
	if len(prefixes) == 0 {
		return nil
	}
	asked, around := map[netip.Prefix]bool{}, slices.Clone(prefixes)
	for _, prefix := range prefixes {
		asked[prefix.Masked()] = true
	}
	for addr, targets := range s.lists.shared {
		if slices.ContainsFunc(targets, func(t plan.Target) bool { return asked[t.Prefix.Masked()] }) {
			around = append(around, s.lists.Around(addr))
		}
	}
	dests := map[topo.DestID]bool{}
	for _, id := range s.destsIn(around) {
		dests[id] = true
	}
	return dests
}

// endingAt returns the flows whose last router is one of those given.
func (r *courses) endingAt(lasts []Node) *roaring.Bitmap {
	var lists [][]topo.FlowID
	lasts = slices.Sorted(slices.Values(lasts))
	for id := topo.AddrID(1); int(id) < len(r.topo.Addrs); id++ {
		if _, wanted := slices.BinarySearch(lasts, r.router(id)); wanted {
			lists = append(lists, r.topo.EndingAt(id))
		}
	}
	return r.topo.Union(lists...)
}

// goalsOf gives the goals of the question's destinations, and of those in its prefixes.
func (s *Shard) goalsOf(q *Question) []Goal {
	r, dests := s.courses(), s.destsIn(q.Prefixes)
	for _, dest := range q.Dests {
		dests = append(dests, s.topo.FindDest(dest.Addr()))
	}
	if q.OnlyHosts {
		host := func(id topo.FlowID) bool { return s.current(id, q.Since) && !s.toAgent(&s.topo.Flows[id]) }
		dests = slices.DeleteFunc(dests, func(id topo.DestID) bool { return !slices.ContainsFunc(s.topo.DestFlows(id), host) })
	}
	slices.Sort(dests)
	return r.goals(slices.Compact(dests))
}

func (s *Shard) destsIn(prefixes []netip.Prefix) (dests []topo.DestID) {
	var wanted bart.Lite
	for _, prefix := range prefixes {
		wanted.Insert(prefix)
	}
	for id := topo.DestID(1); len(prefixes) > 0 && int(id) < len(s.topo.Dests); id++ {
		if wanted.Contains(s.topo.Dests[id].IP.Addr()) {
			dests = append(dests, id)
		}
	}
	return dests
}

// Watched returns the watched prefixes that a destination's probes stand for.
func (l *Lists) Watched(dest netip.Addr) []netip.Prefix {
	targets := l.probedAt(dest)
	if len(targets) == 0 {
		return []netip.Prefix{l.Around(dest)}
	}
	prefixes := make([]netip.Prefix, len(targets))
	for i, t := range targets {
		prefixes[i] = t.Prefix.Masked()
	}
	return prefixes
}

// IsListed reports whether just that prefix is on the list of targets.
func (l *Lists) IsListed(prefix netip.Prefix) bool {
	if l.prefixes == nil {
		return false
	}
	around, found := l.prefixes.LookupPrefixLPM(prefix)
	return found && around == prefix
}
