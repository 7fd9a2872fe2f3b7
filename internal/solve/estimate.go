package solve

import (
	"cmp"
	"maps"
	"slices"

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
		tl.Opposite = s.oppositeShare(links)
	}
	if tl.Fewest = 0; !counted {
		tl.Fewest = s.fewestSites(links)
	}
}
