package maintenance

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
)

// Mapped is what two addresses do not say by themselves.
type Mapped struct {
	// Hops is set if traces meet one right after the other. They are then a near and a far address, even if they fit in one subnet.
	Hops bool `json:"hops,omitempty"`
	// Aliases gives each the other addresses of its router.
	Aliases map[netip.Addr][]netip.Addr `json:"aliases,omitempty"`
}

// Joins reports whether the window's link was given by these two addresses.
func (w *Window) Joins(a, b netip.Addr) bool {
	return a != b && slices.Contains(w.Link, a) && slices.Contains(w.Link, b)
}

// isAll reports whether a claim has the window's link, and no other that is outside all windows.
// A link between the same routers in the other version of IP is the same link, unless several are listed.
func (w *Window) isAll(windows []Window, v *verdict.Verdict) bool {
	own, twins := 0, 0
	for _, l := range v.Links {
		switch {
		case w.isListed(l, v):
			own++
		case slices.ContainsFunc(windows, func(o Window) bool { return o.inForce(v) && o.isListed(l, v) }):
		case w.isTwin(l):
			twins++
		default:
			return false
		}
	}
	return own >= max(1, twins)
}

// isListed is isLink for one of a claim's. A direction that no trace takes is listed as the other's mirror image.
func (w *Window) isListed(l verdict.Link, v *verdict.Verdict) bool {
	mirror := verdict.Link{Near: l.Far, Far: l.Near, HiddenHops: l.HiddenHops}
	return w.isLink(l, v.Evidence) || slices.Contains(v.Links, mirror) && w.isLink(mirror, v.Evidence)
}

// isTwin reports whether a link ends at one of the window's routers and starts at the other, in the other version of IP.
func (w *Window) isTwin(l verdict.Link) bool {
	a, b := w.Mapped.Aliases[w.Link[0]], w.Mapped.Aliases[w.Link[1]]
	return l.HiddenHops == 0 && l.Far.Is4() != w.Link[0].Is4() &&
		(slices.Contains(a, l.Near) && slices.Contains(b, l.Far) || slices.Contains(b, l.Near) && slices.Contains(a, l.Far))
}

// isLink reports whether a link ends at one of the window's addresses, and starts at the other's router. The evidence may be nil.
func (w *Window) isLink(l verdict.Link, e *verdict.Evidence) bool {
	far := slices.Index(w.Link, l.Far)
	if far < 0 || l.HiddenHops > 0 && w.earlier {
		return false
	}
	other := w.Link[1-far]
	if l.Near == other || slices.Contains(w.Mapped.Aliases[other], l.Near) {
		return true
	}
	// Silent routers lie between, so no subnet joins its ends.
	if l.HiddenHops > 0 {
		return false
	}
	// A link that is traced only the other way is the mirror image of one that leaves this address.
	if isTraced(e, l.Far, l.Near) && !isTraced(e, l.Near, l.Far) {
		return false
	}
	// Traces seldom show the near router's own address on the link, so the subnet must tell.
	// The evidence stands in for Mapped.Hops if the link came onto the map after its window was added.
	return slices.Contains(verdict.Mates(l.Far), other) && !w.Mapped.Hops && !isTraced(e, l.Far, other) && !isTraced(e, other, l.Far)
}

// isTraced reports whether a flow meets one address right after another.
func isTraced(e *verdict.Evidence, near, far netip.Addr) bool {
	return e != nil && slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool {
		for i := 1; i < len(f.Path); i++ {
			if f.Path[i-1] == near && f.Path[i] == far {
				return true
			}
		}
		return false
	})
}
