package shard

import (
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/model/api"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

const (
	// A look around draws on this many sites and last routers.
	aroundEnds = 3
	// mostNovel flows of a shard go first for showing a new branch.
	mostNovel = api.MaxPageSize
)

func (s *Shard) flows(f *Finding, q api.Query) {
	ids := s.gather(s.selected(q), api.MaxLookupFlows)
	sites := map[string]bool{}
	for _, id := range ids {
		sites[s.topo.Sites[s.topo.Flows[id].Site].Name] = true
	}
	novel, rest := s.branches(ids)
	f.Novel, f.Rest = s.describe(novel), s.describe(rest[:min(len(rest), q.Offset+q.Limit)])
	f.Total, f.Sites = len(ids), slices.Sorted(maps.Keys(sites))
}

func (s *Shard) around(f *Finding, flows []verdict.FlowEvidence) {
	from, to := roaring.New(), roaring.New()
	for _, f := range flows[:min(len(flows), aroundEnds)] {
		from.Or(s.topo.SiteFlows(s.topo.FindSite(f.Site)))
		for _, addr := range s.topo.Housemates(s.topo.Dests[s.topo.FindDest(f.Dst.Addr())].Last) {
			to.Or(s.topo.AddrFlows(addr))
		}
	}
	from.And(to)
	novel, _ := s.branches(s.gather(flowsIn(from), api.MaxLookupFlows))
	f.Novel, f.Series = s.describe(novel), s.series(flows)
}

// series sums the flows that cross a fault, leaving out times with no probes.
func (s *Shard) series(flows []verdict.FlowEvidence) []api.TimeSlice {
	line := s.tally.Timeline()
	series := make([]api.TimeSlice, line.Len())
	for _, f := range flows {
		for _, id := range s.topo.DestFlows(s.topo.FindDest(f.Dst.Addr())) {
			if !f.Crosses || !s.isFlow(id, &f) {
				continue
			}
			for i := range series {
				sum, c := &series[i], line.Cell(&s.tally.Flows[id], i)
				sum.Time, sum.Sent, sum.Lost, sum.Slow = line.Start(i).Time(), sum.Sent+uint64(c.Sent), sum.Lost+uint64(c.Lost), sum.Slow+uint64(c.Slow)
			}
		}
	}
	return slices.DeleteFunc(series, func(s api.TimeSlice) bool { return s.Sent == 0 })
}

func (s *Shard) isFlow(id topo.FlowID, f *verdict.FlowEvidence) bool {
	flow := &s.topo.Flows[id]
	t := flow.Tuple
	return t.SrcPort == f.Src.Port() && t.DstPort == f.Dst.Port() && t.Proto.String() == f.Proto && s.topo.Agents[flow.Agent].Name == f.Agent
}

func (s *Shard) selected(q api.Query) iter.Seq[topo.FlowID] {
	return s.selectedAmong(q, s.allDests)
}

func (s *Shard) allDests() []topo.DestID {
	dests := make([]topo.DestID, len(s.topo.Dests))
	for i := range dests {
		dests[i] = topo.DestID(i)
	}
	return dests
}

// selectedAmong seeks the query's prefix only among the given destinations.
func (s *Shard) selectedAmong(q api.Query, dests func() []topo.DestID) iter.Seq[topo.FlowID] {
	var sets []*roaring.Bitmap
	if q.Site != "" && s.topo.FindSite(q.Site) == 0 {
		return flowsIn(roaring.New())
	} else if q.Site != "" {
		sets = append(sets, s.topo.SiteFlows(s.topo.FindSite(q.Site)))
	}
	if q.Near.IsValid() && q.Far.IsValid() {
		sets = append(sets, s.flowsAcross(q.Near, q.Far))
		q.Near, q.Far = netip.Addr{}, netip.Addr{}
	}
	for _, addr := range []netip.Addr{q.Near, q.Far} {
		if addr.IsValid() {
			sets = append(sets, s.flowsThrough(addr))
		}
	}
	if q.Addr.IsValid() {
		sets = append(sets, s.flowsAt(q.Addr))
	}
	if sets == nil {
		return s.flowsTo(q.Prefix, dests)
	}
	return func(yield func(topo.FlowID) bool) {
		for id := range flowsIn(roaring.FastAnd(sets...)) {
			if wanted := !q.Prefix.IsValid() || s.lists.within(q.Prefix, s.topo.Flows[id].Tuple.Dst.Addr()); wanted && !yield(id) {
				return
			}
		}
	}
}

// flowsThrough takes every gateway that has the address.
func (s *Shard) flowsThrough(addr netip.Addr) *roaring.Bitmap {
	flows := roaring.New()
	for _, id := range s.topo.FindAddrs(nil, addr) {
		flows.Or(s.topo.AddrFlows(id))
	}
	return flows
}

// flowsAt returns the flows from an address, through it and to it.
func (s *Shard) flowsAt(addr netip.Addr) *roaring.Bitmap {
	flows := s.flowsThrough(addr)
	for _, agent := range s.topo.AgentsAt(topo.IPOf(addr)) {
		for id := range flowsIn(s.topo.AgentFlows(agent)) {
			if s.topo.Flows[id].Tuple.Src == topo.IPOf(addr) {
				flows.Add(uint32(id))
			}
		}
	}
	if dest := s.topo.FindDest(addr); dest != 0 {
		flows.Or(s.topo.Union(s.topo.DestFlows(dest)))
	}
	return flows
}

// linksInto returns the links that end at the address, at whichever site.
func (s *Shard) linksInto(addr netip.Addr) (links []topo.LinkID) {
	for _, id := range s.topo.FindAddrs(nil, addr) {
		links = append(links, s.topo.In(id)...)
	}
	return links
}

// linksAcross takes near as any address of its router, as verdicts do. That includes its own on the link, which no trace need show.
func (s *Shard) linksAcross(near, far netip.Addr) []topo.LinkID {
	router, into := s.lists.Router(near, s.Routers), s.linksInto(far)
	links := slices.DeleteFunc(slices.Clone(into), func(id topo.LinkID) bool {
		from := s.topo.Links[id].Near
		return from == 0 || s.lists.Router(s.topo.Addr(from), s.Routers) != router
	})
	if len(links) == 0 && s.sharesSubnet(near, far) {
		return into
	}
	return links
}

// sharesSubnet reports whether near is the other end of the link by which probes come to far.
func (s *Shard) sharesSubnet(near, far netip.Addr) bool {
	mates, answers := verdict.Mates(far), s.Routers[far].Answers
	if answers == seam.ByLinkOut || answers == seam.ByOneAddress || !slices.Contains(mates, near) {
		return false
	}
	return near == mates[0] || s.topo.FindAddr(mates[0]) == 0 && s.topo.FindAddr(verdict.Mates(near)[0]) == 0
}

func (s *Shard) flowsAcross(near, far netip.Addr) *roaring.Bitmap {
	flows := roaring.New()
	for _, id := range s.linksAcross(near, far) {
		flows.Or(s.topo.Union(s.topo.LinkFlows(id)))
	}
	return flows
}

func flowsIn(set *roaring.Bitmap) iter.Seq[topo.FlowID] {
	return func(yield func(topo.FlowID) bool) {
		set.Iterate(func(id uint32) bool { return yield(topo.FlowID(id)) })
	}
}

// flowsTo yields every flow if the prefix is unset.
func (s *Shard) flowsTo(prefix netip.Prefix, dests func() []topo.DestID) iter.Seq[topo.FlowID] {
	if !prefix.IsValid() {
		dests = s.allDests
	}
	return func(yield func(topo.FlowID) bool) {
		for _, dest := range dests() {
			if prefix.IsValid() && !s.lists.within(prefix, s.topo.Dests[dest].IP.Addr()) {
				continue
			}
			for _, id := range s.topo.DestFlows(dest) {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// listed reports whether look-ups show the flow here. Of a way back that two shards hold, one does.
func (s *Shard) listed(id topo.FlowID) bool {
	f := &s.topo.Flows[id]
	return f.Traced != 0 && !f.Abroad() && (!f.Guest || !f.Recorded)
}

func (s *Shard) gather(flows iter.Seq[topo.FlowID], most int) (ids []topo.FlowID) {
	for id := range flows {
		if s.listed(id) {
			if ids = append(ids, id); len(ids) == most {
				break
			}
		}
	}
	return ids
}

// branches parts the flows into those that reach an address that no earlier one
// did, and the rest. The far address is what tells a link from its siblings.
func (s *Shard) branches(ids []topo.FlowID) (novel, rest []topo.FlowID) {
	seen := make([]bool, len(s.topo.Addrs))
	for _, id := range ids {
		list := &rest
		for _, l := range s.topo.Flows[id].Path.Links() {
			if far := s.topo.Links[l].Far; !seen[far] && len(novel) < mostNovel {
				seen[far], list = true, &novel
			}
		}
		*list = append(*list, id)
	}
	return novel, rest
}
