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
		for _, l := range s.Gauges.Lanes {
			step := verdict.Link{Near: l.Step.Near, Far: l.Step.Far}
			if !step.Far.IsValid() || !s.opposite(link, step) {
				continue
			}
			for _, r := range l.Rates {
				if sameRouters += r.Share; slices.Contains(verdict.Mates(link.Far), step.Far) {
					sameSubnet += r.Share
				}
			}
		}
		most = max(most, float64(cmp.Or(sameSubnet, sameRouters))/1e6)
	}
	return most
}

// onlyWayIn reports whether all traffic leaves a link's far router by that link, and no trace comes in from outside by another. All replies then cross it.
func (s *Solver) onlyWayIn(link verdict.Link) bool {
	traffic := func(l *lane) (share int64) {
		for _, r := range l.Rates {
			share += r.Share
		}
		return share
	}
	// The router answers its own site from another address.
	addrs, out, others := []netip.Addr{link.Far}, int64(0), []*lane{}
	for _, l := range s.Gauges.Lanes {
		if l.Step.Far.IsValid() && s.opposite(link, verdict.Link{Near: l.Step.Near, Far: l.Step.Far}) {
			addrs, out = including(addrs, l.Step.Near), out+traffic(l)
		} else if len(l.Rates) > 0 && (l.Step.Far != link.Far || !s.kin(l.Step.Near, link.Near)) {
			others = append(others, l)
		}
	}
	atRouter := func(addr netip.Addr) bool {
		return addr.IsValid() && slices.ContainsFunc(addrs, func(own netip.Addr) bool { return s.kin(own, addr) })
	}
	return !slices.ContainsFunc(others, func(l *lane) bool {
		// A new flow between agents has a little weight until it gets its plan.
		if traffic(l) > out/20 {
			return atRouter(l.Step.Near)
		}
		return atRouter(l.Step.Far) && !slices.Contains(addrs[1:], l.Step.Far)
	})
}

// fewestSites is how many sites must send traffic across the links, whichever of them is at fault. Until the census is
// back only the panel shows sites, and it may hold one site's flows by chance. But each shard has sites of its own.
func (s *Solver) fewestSites(links []verdict.Link) (fewest int) {
	for _, link := range links {
		byShard, total := map[int]int64{}, int64(0)
		for _, l := range s.Gauges.into[link.Far] {
			if s.kin(l.Step.Near, link.Near) {
				for _, r := range l.Rates {
					byShard[r.Shard], total = byShard[r.Shard]+r.Share, total+r.Share
				}
			}
		}
		// A new flow between agents has a little weight until it gets its plan.
		maps.DeleteFunc(byShard, func(_ int, share int64) bool { return share <= total/20 })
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
func mostHurt(g *gauge, lanes []*lane, flows []*seam.Flow) float64 {
	const strays = 2
	share := g.Share
	if len(flows) > 0 && len(slices.DeleteFunc(slices.Clone(flows), func(f *seam.Flow) bool { return f.Site == flows[0].Site })) <= min(strays, len(flows)/8) {
		share = 0
		for _, l := range lanes {
			for _, r := range l.Rates {
				if r.Shard == flows[0].ID.Shard() {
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
	return mostHurt(g, v.gauges.across(v.selector(g.Place)), slices.DeleteFunc(flows, func(f *seam.Flow) bool { return f.Peer }))
}
