package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A router that answers from the link out gives an address that says nothing of which parallel link a probe came in by.
// The sign is a fault that spares some of the flows at that address. The claim must then list the router's other addresses too.

// addParallels adds those whose flows suffer, and waits for the ones in doubt.
func (v *view) addParallels(c *claim) {
	own := slices.Clone(c.Links)
	for _, l := range own {
		// Half of the flows at twice the rate look the same at first.
		answers, even := v.router(l.Far).Answers, v.evenOver(l)
		surelyEven := even && v.sum.evenness() >= v.Witness
		if surelyEven && !v.answersTwoWays(l.Far) {
			continue
		}
		// One hash that picks both the way in and the way back makes a link out pass for a link in.
		if answers == seam.ByLinkIn && even {
			for _, p := range v.parallels(l, false) {
				if !surelyEven && v.harmAcross(p) >= v.Witness {
					c.list(v.atlas, p)
				}
			}
			continue
		}
		had, parallels := len(c.Links), v.parallels(l, !surelyEven)
		for _, p := range parallels {
			v.addParallel(c, l, p)
		}
		// Its replies may never leave by the link at fault, which then has no address to be named by.
		// A traced twin that its own flows clear is a sign that it answers from the link in, unless the panel is just those that suffer.
		byLinkOut := answers == seam.ByLinkOut || answers == seam.Unknown && !even && (len(parallels) == 0 || isEven(v.cell))
		c.unfilled = c.unfilled || len(c.Links) == had && !surelyEven && byLinkOut && len(v.kinOf(l.Far)) > 1
	}
	more := len(c.akin) + v.addUnaddressed(c, own)
	c.unfilled = c.unfilled || len(c.awaited) > 0 || more > 0 && v.routers(c.along)+more > v.MaxRouters
}

// evenOver reports whether a fault on a link would hurt all the flows at its address.
// The panel may be just those of one parallel link, if one hash picks both that and the next.
func (v *view) evenOver(l verdict.Link) bool {
	sum := v.gainsOver(l)
	return isEven(v.cell) && sum.evenness() > -v.Witness
}

// addUnaddressed adds the links that may run beside a claim's own without an address, and counts the routers that they seem to lead to.
func (v *view) addUnaddressed(c *claim, own []verdict.Link) (routers int) {
	for _, l := range slices.DeleteFunc(own, v.evenOver) {
		for _, p := range v.unaddressed(l) {
			c.list(v.atlas, p)
			routers += int(oneIf(v.router(p.Far).Kin != v.router(l.Far).Kin))
		}
	}
	return routers
}

// unaddressed returns the links of l's near router that traces show only the other way, from what may be its far router.
// If that one's replies never leave by such a link, the probes that take it pass for those of l.
func (v *view) unaddressed(l verdict.Link) (links []verdict.Link) {
	if l.HiddenHops > 0 || v.router(l.Far).Answers == seam.ByOneAddress {
		return nil
	}
	for _, near := range v.kinOf(l.Near) {
		if v.router(near).Answers == seam.ByOneAddress || v.leadsOut(near) {
			continue
		}
		ins := slices.DeleteFunc(slices.Clone(v.gauges.into[near]), func(in *lane) bool { return in.Step.Gap > 0 || in.Step.Near == l.Far })
		if i := slices.IndexFunc(ins, func(in *lane) bool { return v.mayBeFar(l, in.Step.Near) }); i >= 0 {
			links = append(links, verdict.Link{Near: near, Far: ins[i].Step.Near})
		}
	}
	return links
}

// follows reports whether a trace shows an address right after the likely router of another.
func (c *court) follows(addr, before netip.Addr) bool {
	return slices.ContainsFunc(c.gauges.into[addr], func(in *lane) bool {
		return in.Step.Gap == 0 && c.router(in.Step.Near).Kin == c.router(before).Kin
	})
}

// leadsOut reports whether traces leave a router by the link that one of its addresses is on.
func (c *court) leadsOut(addr netip.Addr) bool {
	return slices.ContainsFunc(verdict.Mates(addr), func(mate netip.Addr) bool {
		// An address that pairs with this one in a /30 may pair with another of the router's in a /31.
		closest := verdict.Mates(mate)[0]
		return c.follows(mate, addr) && (closest == addr || c.router(closest).Kin != c.router(addr).Kin)
	})
}

// mayBeFar reports whether an address may be that of a link's far router. One that a path shows beside that router is not,
// and nor is one that the near router is seen to lead to.
func (v *view) mayBeFar(l verdict.Link, addr netip.Addr) bool {
	far, other := v.router(l.Far).Kin, v.router(addr)
	follows := func(a netip.Addr) bool { return v.follows(a, l.Near) }
	both := func(w *witness) bool { return w.meet(far) >= 0 && w.meet(other.Kin) >= 0 }
	return other.Kin == far || other.Answers != seam.ByOneAddress && !slices.ContainsFunc(v.kinOf(addr), follows) &&
		!slices.ContainsFunc(v.panel, both) && !slices.ContainsFunc(v.others, both)
}

// harmAcross is the evidence that a link's flows suffer. Whatever share of them does at one address, half as many may at the next.
func (v *view) harmAcross(l verdict.Link) float64 {
	sum, rate := v.gainsOver(l), v.cell%len(rates)
	return max(sum[v.cell], sum[rate+len(rates)], sum[min(v.cell+len(rates), cells-len(rates)+rate)])
}

// addParallel adds the link p beside l, unless its flows come back.
func (v *view) addParallel(c *claim, l, p verdict.Link) {
	flows := place{Kind: span, Near: v.router(p.Near).ID, Far: p.Far}
	switch harm := v.harmAcross(p); {
	case harm <= -v.Witness:
	case harm >= v.Bracket:
		// A fault earlier in the claim hurts the flows to other routers too, which widen it.
		if c.list(v.atlas, p); l != c.Links[0] && v.router(p.Far).Kin != v.router(l.Far).Kin {
			c.akin = including(c.akin, flows)
		}
	case v.age() < 2*v.Patience:
		c.awaited = including(c.awaited, flows)
	default:
		if c.list(v.atlas, p); v.router(p.Far).ID != v.router(l.Far).ID {
			c.akin = including(c.akin, flows)
		}
	}
}

// parallels returns the traced links from a link's near router to the other addresses of its far one.
// With lookalikes it takes in the addresses that have not been joined to that, but lead to the same next hops.
// One hash may pick both the address and the next hop. Then the only sign is that the same share of their flows suffers.
func (v *view) parallels(l verdict.Link, lookalikes bool) (links []verdict.Link) {
	suffersAlike := func(p verdict.Link) bool {
		sum := v.gainsOver(p)
		return !isEven(v.cell) && sum[v.cell] >= v.Witness && sum.evenness() < 0
	}
	leadsAlike := func(far netip.Addr) bool {
		return slices.ContainsFunc(v.gauges.from[far], func(out *lane) bool {
			return out.Step.Far.IsValid() && v.gauges.lanes[seam.Step{Near: l.Far, Far: out.Step.Far, Gap: out.Step.Gap}] != nil
		})
	}
	for _, near := range slices.Concat([]netip.Addr{l.Near}, v.kinOf(l.Near)) {
		for _, out := range v.gauges.from[near] {
			far := out.Step.Far
			if !far.IsValid() || far == l.Far || int(out.Step.Gap) != l.HiddenHops || slices.ContainsFunc(links, func(o verdict.Link) bool { return o.Far == far }) {
				continue
			}
			p := verdict.Link{Near: near, Far: far, HiddenHops: l.HiddenHops}
			if v.router(far).Kin == v.router(l.Far).Kin || lookalikes && v.router(far).Answers != seam.ByLinkIn && (leadsAlike(far) || suffersAlike(p)) {
				links = append(links, p)
			}
		}
	}
	return links
}

// answersTwoWays reports whether a router gives one site's suffering flows an address and another: its links back may be parallel.
func (v *view) answersTwoWays(addr netip.Addr) bool {
	var with, without []string
	for _, w := range v.hurt(v.panel) {
		if ttl := w.meet(v.router(addr).Kin); ttl >= 0 && w.path[ttl].addr == addr {
			with = including(with, w.Flow.Site)
		} else if ttl >= 0 {
			without = including(without, w.Flow.Site)
		}
	}
	return slices.ContainsFunc(with, func(site string) bool { return slices.Contains(without, site) })
}

// mayLieBefore reports whether the fault may be on one of several links into a claim's first router, whose replies give the evidence near.
// One hash may pick both that link and the next. The flows that part there then clear only its twins, and nothing but those replies tells.
func (v *view) mayLieBefore(b bounds, near float64) bool {
	first := &b.path[b.from]
	if b.from < 2 || near <= -v.Outward || first.oneLink() {
		return false
	}
	// Traces the other way show such links, as two addresses that lead to one next hop. They need not have been joined.
	ledFrom := map[netip.Addr]netip.Addr{}
	for _, out := range v.gauges.from[first.addr] {
		far := v.router(out.Step.Far)
		if out.Step.Gap > 0 || far.Answers == seam.ByLinkOut || b.meet(far.Kin) > b.from {
			continue
		}
		for _, next := range v.gauges.from[out.Step.Far] {
			if to := next.Step.Far; next.Step.Gap == 0 && to.IsValid() && v.router(to).Answers != seam.ByOneAddress {
				if ledFrom[to].IsValid() {
					return true
				}
				ledFrom[to] = out.Step.Far
			}
		}
	}
	return false
}
