package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func (at *atlas) sameLink(a, b verdict.Link) bool {
	far := node{Router: at.router(a.Far)}
	return a.Far == b.Far && a.HiddenHops == b.HiddenHops &&
		(at.router(a.Near).ID == at.router(b.Near).ID || far.oneLink() && a.HiddenHops == 0 && at.router(a.Near).Kin == at.router(b.Near).Kin)
}

// asTraced returns a link by the addresses that traces show it with, if any does. Its own may only seem to be the same routers'.
func (c *court) asTraced(l verdict.Link) (verdict.Link, bool) {
	if c.isTraced(l) {
		return l, true
	}
	for _, far := range slices.Concat([]netip.Addr{l.Far}, c.kinOf(l.Far)) {
		for _, in := range c.gauges.into[far] {
			if int(in.Step.Gap) == l.HiddenHops && c.router(in.Step.Near).Kin == c.router(l.Near).Kin {
				return verdict.Link{Near: in.Step.Near, Far: far, HiddenHops: l.HiddenHops}, true
			}
		}
	}
	return l, false
}

func (c *court) isTraced(l verdict.Link) bool {
	return slices.ContainsFunc(c.gauges.into[l.Far], func(in *lane) bool {
		return int(in.Step.Gap) == l.HiddenHops && c.router(in.Step.Near).ID == c.router(l.Near).ID
	})
}

// oftenShown reports whether traces often show a router right before an address.
func (c *court) oftenShown(addr netip.Addr) bool {
	all, _ := steady(c.gauges.into[addr])
	shown, _ := steady(slices.DeleteFunc(slices.Clone(c.gauges.into[addr]), func(l *lane) bool { return l.Step.Gap > 0 }))
	return shown > all/10
}

// waysThrough returns the chains of links that a step's holes may hide, as far as any trace tells.
func (v *view) waysThrough(b bounds) [][]verdict.Link {
	if ways := append(v.waysBetween(b.link()), v.finer(b)...); len(ways) > 0 {
		return ways
	}
	ways := slices.DeleteFunc(v.glimpses(b.link()), func(way []verdict.Link) bool { return v.isClear(way[1]) })
	return ways[:min(len(ways), 1)]
}

// forgets reports whether a claim keeps a hole of the finding, but drops a link in it that no flows clear.
// A router that is short of replies fades from the map while it is still on the way.
func (v *view) forgets(c *claim) bool {
	return slices.ContainsFunc(v.Finding.Links, func(l verdict.Link) bool {
		if c.along.meet(v.router(l.Near).Kin) >= 0 && c.along.meet(v.router(l.Far).Kin) >= 0 {
			return false // It lies on the claim's own flow, and so in no hole.
		}
		around := func(o verdict.Link) bool { return o.HiddenHops > l.HiddenHops && (o.Near == l.Near || o.Far == l.Far) }
		listed := func(o verdict.Link) bool { return v.sameLink(l, o) }
		return slices.ContainsFunc(c.Links, around) && !slices.ContainsFunc(c.Links, listed) && !v.isClear(l)
	})
}

// glimpses returns the ways over routers that are short of replies, and that a few traces show right before a link's far end.
// Its last hole may be one of them, though no trace shows that router and the near end too.
func (c *court) glimpses(l verdict.Link) (ways [][]verdict.Link) {
	if l.HiddenHops == 0 {
		return nil
	}
	all, _ := steady(c.gauges.into[l.Far])
	for _, in := range c.gauges.into[l.Far] {
		shy := c.router(l.Far).Answers == seam.ByLinkIn || slices.ContainsFunc(c.kinOf(in.Step.Near), func(a netip.Addr) bool { return c.Limits[a] > 0 })
		if shown, _ := steady([]*lane{in}); shy && in.Step.Gap == 0 && shown > 0 && shown < all/4 && c.router(in.Step.Near).Kin != c.router(l.Near).Kin {
			ways = append(ways, []verdict.Link{{Near: l.Near, Far: in.Step.Near, HiddenHops: l.HiddenHops - 1}, {Near: in.Step.Near, Far: l.Far}})
		}
	}
	return ways[:min(len(ways), maxWays)]
}

// Traces are searched for up to maxWays across a gap of up to maxSearched hops. The work grows steeply with the gap.
const maxWays, maxSearched = 8, 3

// waysBetween returns the chains of shorter steps by which other traces cross a link's hidden hops.
func (c *court) waysBetween(l verdict.Link) [][]verdict.Link {
	if l.HiddenHops > maxSearched {
		return nil
	}
	return c.waysAcross(l, map[verdict.Link][][]verdict.Link{})
}

// mayHideRouters reports whether traces cross a gap that is too long to search by way of routers that answer, or are too many to tell.
func (c *court) mayHideRouters(l verdict.Link) bool {
	const mostVisits = 4096
	if l.HiddenHops <= maxSearched {
		return false
	}
	type position struct {
		addr   netip.Addr
		before int
	}
	near, queue, seen := c.router(l.Near).Kin, []position{{l.Far, 0}}, map[position]bool{}
	for i := 0; i < len(queue); i++ {
		for _, in := range c.gauges.into[queue[i].addr] {
			switch p := (position{in.Step.Near, queue[i].before + int(in.Step.Gap) + 1}); {
			case i > 0 && p.before == l.HiddenHops+1 && c.router(p.addr).Kin == near, len(queue) > mostVisits:
				return true
			case p.before <= l.HiddenHops && !seen[p]:
				seen[p], queue = true, append(queue, p)
			}
		}
	}
	return false
}

// finer returns the chains of shorter steps by which the panel's own flows cross a step with holes.
// They must come from the same router, or show one that seldom answers: what lies before a hole is hard to tell by its addresses.
func (v *view) finer(b bounds) (ways [][]verdict.Link) {
	v.listen()
	seldom := func(n node) bool {
		return slices.ContainsFunc(v.heard, func(h hearing) bool { return h.router == n.ID && h.all.rate() > max(0.5, 2*v.p) })
	}
	for _, w := range v.panel {
		to := slices.IndexFunc(w.path, func(n node) bool { return n.addr == b.path[b.to].addr })
		o := bounds{w, stretch{to - b.to + b.from, to}}
		if to < 0 || o.from < 0 || o.steps() == 1 || w.path[o.from].hole() || len(ways) > maxWays {
			continue
		}
		if w.path[o.from].Kin != b.path[b.from].Kin && !slices.ContainsFunc(w.path[o.from+1:to], seldom) {
			continue
		}
		var way []verdict.Link
		for ttl := o.from + 1; ttl <= o.to; ttl = w.legs[ttl].within.to + 1 {
			way = append(way, bounds{w, w.legs[ttl].within}.link())
		}
		ways = append(ways, way)
	}
	return ways
}

// waysAcross searches each stretch once, since traces that loop give endless ways to the same one.
func (c *court) waysAcross(l verdict.Link, known map[verdict.Link][][]verdict.Link) [][]verdict.Link {
	ways, searched := known[l]
	if searched || l.HiddenHops == 0 {
		return ways
	}
	var ins []*lane
	for _, far := range including(slices.Clip(c.kinOf(l.Far)), l.Far) {
		// Which of its addresses a silent router leads to says nothing of the routers before that.
		ins = append(ins, slices.DeleteFunc(slices.Clone(c.gauges.into[far]), func(in *lane) bool { return far != l.Far && in.Step.Gap == 0 })...)
	}
	for _, in := range ins {
		last := verdict.Link{Near: in.Step.Near, Far: l.Far, HiddenHops: int(in.Step.Gap)}
		if last.HiddenHops >= l.HiddenHops || len(in.Rates) == 0 || len(ways) > maxWays {
			continue
		}
		first := verdict.Link{Near: l.Near, Far: last.Near, HiddenHops: l.HiddenHops - last.HiddenHops - 1}
		if finer := c.waysAcross(first, known); len(finer) > 0 {
			for _, way := range finer[:min(len(finer), maxWays+1)] {
				ways = append(ways, append(slices.Clip(way), last))
			}
		} else if _, traced := c.asTraced(first); traced {
			// The router between may show another of its addresses to those who come this way.
			ways = append(ways, []verdict.Link{first, last})
		}
	}
	known[l] = ways
	return ways
}

// plainLinks reports whether each of a rival's far addresses follows one router on the whole map, and leads on to addresses of its own.
// Several routers would reach a hidden one, though they then seem to be kin, and one router's addresses would lead to the same next hops.
func (v *view) plainLinks(r *rival) bool {
	var fars []netip.Addr
	for _, c := range r.on {
		if c.sure && c.ttl < len(c.Flow.Hops) {
			fars = including(fars, c.path[c.ttl].addr)
		}
	}
	nexts := map[netip.Addr]netip.Addr{}
	for _, far := range fars {
		var nears []netip.Addr
		for _, l := range v.gauges.into[far] {
			if near := v.router(l.Step.Near); l.Step.Gap == 0 && r.Kind == fan {
				nears = including(nears, near.ID)
			} else if l.Step.Gap == 0 {
				nears = including(nears, near.Kin)
			}
		}
		if len(nears) != 1 || v.router(far).Answers == seam.ByLinkOut {
			return false
		}
		for _, l := range v.gauges.from[far] {
			// A funnel's far addresses are one router's.
			if other, taken := nexts[l.Step.Far]; taken && other != far && r.Kind == fan && l.Step.Gap == 0 && l.Step.Far.IsValid() {
				return false
			}
			nexts[l.Step.Far] = far
		}
	}
	return len(fars) > 1
}
