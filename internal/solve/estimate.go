package solve

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// oppositeShare returns the most traffic that crosses any of the links the other way. No flow to a prefix is
// traced across a site's way in, so a census finds no traffic there. What left by that link mostly comes back by it.
func (s *Solver) oppositeShare(links []verdict.Link) (most float64) {
	for _, link := range links {
		// Its subnet tells the link from those parallel to it, where routers answer from that.
		var sameSubnet, sameRouters int64
		for _, l := range s.opposites(link) {
			share := s.Gauges.traffic(l.lane)
			sameRouters += share
			if slices.Contains(verdict.Mates(link.Far), l.Step.Far) {
				sameSubnet += share
			}
		}
		most = max(most, float64(cmp.Or(sameSubnet, sameRouters))/1e6)
	}
	return most
}

// opposites returns the lanes that may be a link's other direction.
func (s *Solver) opposites(link verdict.Link) (lanes []traced) {
	for _, far := range including(slices.Clip(s.atlas.everyKin(link.Near)), verdict.Mates(link.Far)[0]) {
		for l := range s.Gauges.into(far).all {
			if s.opposite(link, verdict.Link{Near: l.Step.Near, Far: far}) {
				lanes = append(lanes, l)
			}
		}
	}
	return lanes
}

// onlyWayIn reports whether all traffic leaves a link's far router by that link, and no trace comes in from outside by another. All replies then cross it.
func (s *Solver) onlyWayIn(link verdict.Link) bool {
	// The router answers its own site from another address.
	addrs, out := []netip.Addr{link.Far}, int64(0)
	for _, l := range s.opposites(link) {
		addrs, out = including(addrs, l.Step.Near), out+s.Gauges.traffic(l.lane)
	}
	other := func(l traced) bool {
		opposite := l.Step.Far.IsValid() && s.opposite(link, verdict.Link{Near: l.Step.Near, Far: l.Step.Far})
		return !opposite && l.lit() && (l.Step.Far != link.Far || !s.kin(l.Step.Near, link.Near))
	}
	// A new flow between agents has a little weight until it gets its plan.
	carries := func(l traced) bool { return s.Gauges.traffic(l.lane) > out/20 }
	var router []netip.Addr
	for _, own := range addrs {
		router = append(router, s.atlas.everyKin(own)...)
	}
	for _, addr := range distinct(router, netip.Addr.Compare) {
		for l := range s.Gauges.from(addr).all {
			if addr.IsValid() && other(l) && carries(l) {
				return false
			}
		}
		for l := range s.Gauges.into(addr).all {
			if other(l) && !carries(l) && !slices.Contains(addrs[1:], addr) {
				return false
			}
		}
	}
	return true
}

// fewestSites is how many sites must send traffic across the links, whichever of them is at fault. Until the census is
// back only the panel shows sites, and it may hold one site's flows by chance. But each shard has sites of its own.
func (s *Solver) fewestSites(links []verdict.Link) (fewest int) {
	for _, link := range links {
		byShard, total := map[int32]int64{}, int64(0)
		for l := range s.Gauges.into(link.Far).all {
			if s.kin(l.Step.Near, link.Near) {
				for r := range s.Gauges.ratesOf(l.lane) {
					byShard[r.Shard], total = byShard[r.Shard]+r.Share, total+r.Share
				}
			}
		}
		// A new flow between agents has a little weight until it gets its plan.
		maps.DeleteFunc(byShard, func(_ int32, share int64) bool { return share <= total/20 })
		if len(byShard) > 0 {
			fewest = min(cmp.Or(fewest, len(byShard)), len(byShard))
		}
	}
	return fewest
}

// estimate fills in from the gauges what no census gives. Sent says whether any flow to a prefix is seen to cross the links.
func (s *Solver) estimate(tl *toll, links []verdict.Link, sent, counted bool) {
	if sent {
		tl.Opposite = 0
	} else if tl.Asked == s.Now {
		tl.Opposite, tl.OnlyWayIn = s.oppositeShare(links), slices.ContainsFunc(links, s.onlyWayIn)
	}
	if tl.Fewest = 0; !counted {
		tl.Fewest = s.fewestSites(links)
	}
}

// mostHurt bounds the traffic that suffers at a gauge. One agent's run of losses reads there as loss of nearly all,
// so harm that only one site shows stands for no more than its shard sends.
func (gs *gauges) mostHurt(g *gauge, lanes []*lane, flows []*seam.Flow) float64 {
	const strays = 2
	share := g.Share
	if len(flows) > 0 && len(slices.DeleteFunc(slices.Clone(flows), func(f *seam.Flow) bool { return f.Site == flows[0].Site })) <= min(strays, len(flows)/8) {
		share = 0
		for _, l := range lanes {
			for r := range gs.ratesOf(l) {
				if int(r.Shard) == flows[0].ID.Shard() {
					share += r.Share
				}
			}
		}
	}
	return float64(share) / 1e6
}

// bounded is mostHurt for a gauge that some of a trial's sufferers cross.
func (v *view) bounded(g *gauge, sufferers []*witness) float64 {
	var flows []*seam.Flow
	for _, w := range sufferers {
		flows = append(flows, w.Flow)
	}
	for _, h := range g.Meters[v.Symptom].Witnesses {
		flows = append(flows, h.Flow)
	}
	return v.gauges.mostHurt(g, v.gauges.across(v.selector(g.Place)), slices.DeleteFunc(flows, func(f *seam.Flow) bool { return f.Peer }))
}
