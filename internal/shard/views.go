package shard

import (
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// survey copies every link between two routers that a flow crosses, or probes have crossed.
func (s *Shard) survey(f *Finding) {
	counts, unlisted := s.tally.CountLinks(), s.unlisted()
	f.Links = make([]api.MapLink, 0, len(s.topo.Links))
	for id := range topo.LinkID(len(s.topo.Links)) {
		if s.topo.Links[id].Near != 0 && (counts[id].Sent > 0 || s.topo.Links[id].Left != 0 || len(s.topo.LinkFlows(id)) > 0) {
			f.Links = append(f.Links, s.linkView(id, &counts[id], unlisted[id]))
		}
	}
	for i := 1; i < len(s.topo.Dests); i++ {
		if d := &s.topo.Dests[i]; d.Answers {
			f.Dests = append(f.Dests, xxhash.Sum64(d.IP[:])|1)
		} else if !d.Idle.Free() {
			f.Dests = append(f.Dests, xxhash.Sum64(d.IP[:])&^1)
		}
	}
}

func (s *Shard) linksAmong(links []verdict.Link) (found []api.MapLink) {
	for _, l := range links {
		for _, near := range s.topo.FindAddrs(nil, l.Near) {
			for _, far := range s.topo.FindAddrs(nil, l.Far) {
				if id := s.topo.FindLink(near, far, uint8(l.HiddenHops)); id != 0 {
					found = append(found, s.linkView(id, new(s.tally.CountLink(id)), s.unlistedOn(id)))
				}
			}
		}
	}
	return found
}

// unlisted counts, by link, the flows that another shard answers for.
func (s *Shard) unlisted() map[topo.LinkID]int {
	counts := map[topo.LinkID]int{}
	for id := range topo.FlowID(len(s.topo.Flows)) {
		if !s.listed(id) {
			for _, l := range s.topo.Flows[id].Path.Links() {
				counts[l]++
			}
		}
	}
	return counts
}

func (s *Shard) unlistedOn(link topo.LinkID) (n int) {
	for _, id := range s.topo.LinkFlows(link) {
		if !s.listed(id) {
			n++
		}
	}
	return n
}

func (s *Shard) linkView(id topo.LinkID, counts *tally.LinkCounts, unlisted int) api.MapLink {
	l, probed := &s.topo.Links[id], s.newestThrough(slices.Values(s.topo.LinkFlows(id)), s.planner.Fleet > 0)
	return api.MapLink{
		Watched: s.tally.Now.Sub(probed) <= api.WatchedFor,
		Link:    verdict.Link{Near: s.topo.Addr(l.Near), Far: s.topo.Addr(l.Far), HiddenHops: int(l.Hidden)},
		Flows:   len(s.topo.LinkFlows(id)) - unlisted, Key: uint32(s.chart.Name(s.chart.Key(id))),
		ProbesPerS: float64(counts.SentPerS), RoundTripLoss: float64(counts.LostPerS),
		Sent: counts.Sent, Lost: counts.Lost, Joined: l.Joined, Left: l.Left,
	}
}

func (s *Shard) describe(ids []topo.FlowID) []api.MapFlow {
	views, line := make([]api.MapFlow, len(ids)), s.tally.Timeline()
	for i, id := range ids {
		flow, counts, v := &s.topo.Flows[id], &s.tally.Flows[id], &views[i]
		t := flow.Tuple.Flow()
		*v = api.MapFlow{Prefix: s.lists.Prefix(t.Dst), Reached: flow.Path.Reached, Traced: flow.Traced, RTTMs: float64(counts.Delay.Usual)}
		v.Size, v.DSCP = t.Size, t.DSCP()
		v.FlowEvidence = verdict.FlowEvidence{
			Agent: s.topo.Agents[flow.Agent].Name, Site: s.topo.Sites[flow.Site].Name, Proto: t.Proto.String(),
			Src: netip.AddrPortFrom(t.Src, t.SrcPort), Dst: netip.AddrPortFrom(t.Dst, t.DstPort),
			Label: t.Label, Path: s.topo.Hops(&flow.Path), PathSince: flow.Since,
		}
		for bin := range line.Len() {
			c := line.Cell(counts, bin)
			v.Sent, v.Bad = v.Sent+uint64(c.Sent), v.Bad+uint64(c.Lost)
		}
	}
	return views
}
