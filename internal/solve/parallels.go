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
	// Half of the flows at twice the rate look the same at first.
	surelyEven := v.sum.evenness() >= v.Witness
	for _, l := range slices.Clone(c.Links) {
		answers := v.router(l.Far).Answers
		if surelyEven && !v.answersTwoWays(l.Far) {
			continue
		}
		// One hash that picks both the way in and the way back makes a link out pass for a link in.
		if answers == seam.ByLinkIn && isEven(v.cell) {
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
		// A traced twin that its own flows clear is a sign that it answers from the link in.
		byLinkOut := answers == seam.ByLinkOut || answers == seam.Unknown && !isEven(v.cell) && len(parallels) == 0
		c.unfilled = c.unfilled || len(c.Links) == had && !surelyEven && byLinkOut && len(v.kinOf(l.Far)) > 1
	}
	c.unfilled = c.unfilled || len(c.awaited) > 0 || len(c.akin) > 0 && v.routers(c.along)+len(c.akin) > v.MaxRouters
}

// harmAcross is the evidence that a link's flows suffer. Even if all flows at one address do, only some may at the next.
func (v *view) harmAcross(l verdict.Link) float64 {
	sum := v.gainsAt(v.router(l.Near).Kin, l.Far)
	return max(sum[v.cell], sum[v.cell%len(rates)+len(rates)])
}

// addParallel adds the link p beside l, unless its flows come back.
func (v *view) addParallel(c *claim, l, p verdict.Link) {
	flows := place{Kind: span, Near: v.router(p.Near).ID, Far: p.Far}
	switch harm := v.harmAcross(p); {
	case harm <= -v.Witness:
	case harm >= v.Bracket:
		c.list(v.atlas, p)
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
func (c *court) parallels(l verdict.Link, lookalikes bool) (links []verdict.Link) {
	leadsAlike := func(far netip.Addr) bool {
		return slices.ContainsFunc(c.gauges.from[far], func(out *lane) bool {
			return out.Step.Far.IsValid() && c.gauges.lanes[seam.Step{Near: l.Far, Far: out.Step.Far, Gap: out.Step.Gap}] != nil
		})
	}
	for _, near := range slices.Concat([]netip.Addr{l.Near}, c.kinOf(l.Near)) {
		for _, out := range c.gauges.from[near] {
			far := out.Step.Far
			if !far.IsValid() || far == l.Far || int(out.Step.Gap) != l.HiddenHops || slices.ContainsFunc(links, func(o verdict.Link) bool { return o.Far == far }) {
				continue
			}
			if c.router(far).Kin == c.router(l.Far).Kin || lookalikes && c.router(far).Answers != seam.ByLinkIn && leadsAlike(far) {
				links = append(links, verdict.Link{Near: near, Far: far, HiddenHops: l.HiddenHops})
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
