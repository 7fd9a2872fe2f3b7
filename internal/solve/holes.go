package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Where two routers in a row are short of replies, hardly a trace shows both. The map then has A, B, a hole and D
// beside A, a hole, C and D, and no way through either hole. That may be one path, or two with a silent router each.

// interlocks reports whether a link with one hidden hop is either half of such a pair. Only asking that hop again can tell.
func (c *court) interlocks(l verdict.Link) bool {
	if l.HiddenHops != 1 {
		return false
	}
	for _, b := range c.after(l.Near, 0) {
		// A step fades from the map when the few flows that showed it go, though its routers are still on the way.
		id := c.gauges.find(seam.Step{Near: b, Far: l.Far})
		faded := l.Far.IsValid() && id != 0 && !c.gauges.lanes[id].lit()
		if faded || c.interlock(b, l.Far) {
			return true
		}
	}
	return slices.ContainsFunc(c.before(l.Far, 0), func(hidden netip.Addr) bool { return c.interlock(l.Near, hidden) })
}

// shownOtherWay reports whether traces in the other direction show a router in a gap of several hops.
// A gap of one does not count: it is mostly a silent ECMP member, and those traces take its siblings.
func (v *view) shownOtherWay(l verdict.Link) bool {
	return v.uses(ruleOtherWay) && l.HiddenHops > 1 && slices.ContainsFunc(v.likelyAddrs(l.Near), func(near netip.Addr) bool {
		return len(v.waysBetween(verdict.Link{Near: l.Far, Far: near, HiddenHops: l.HiddenHops})) > 0
	})
}

// interlock reports whether two addresses are such a B and C.
func (c *court) interlock(first, second netip.Addr) bool {
	// A router that is seen before C, or between B and D, is the one in that hole.
	explained := func(d netip.Addr) bool {
		return slices.ContainsFunc(c.after(first, 0), func(next netip.Addr) bool { return slices.Contains(c.after(next, 0), d) })
	}
	forks := func(a netip.Addr) bool { return slices.Contains(c.after(a, 0), first) }
	rejoins := func(d netip.Addr) bool { return slices.Contains(c.after(first, 1), d) && !explained(d) }
	return len(c.before(second, 0)) == 0 && slices.ContainsFunc(c.before(second, 1), forks) && slices.ContainsFunc(c.after(second, 0), rejoins)
}

// after returns the addresses that traces show past so many holes after one, and before those ahead of it.
func (c *court) after(addr netip.Addr, holes int) (next []netip.Addr) {
	for l := range c.gauges.from(addr).over(holes) {
		if l.Step.Far.IsValid() {
			next = append(next, l.Step.Far)
		}
	}
	return next
}

func (c *court) before(addr netip.Addr, holes int) (previous []netip.Addr) {
	for l := range c.gauges.into(addr).over(holes) {
		previous = append(previous, l.Step.Near)
	}
	return previous
}
