package verdict

import (
	"net/netip"
	"slices"
)

// NumberedFrom reports whether the address is the near router's own on the link. router gives one address for all those of a router.
func (l Link) NumberedFrom(addr netip.Addr, router func(netip.Addr) netip.Addr) bool {
	mates, isNear := Mates(l.Far), func(a netip.Addr) bool { return router(a) == router(l.Near) }
	// Of the two that it could be, one may be known for the near router's.
	return slices.Contains(mates, addr) && (isNear(addr) || !slices.ContainsFunc(mates, isNear))
}

// StartsAt reports whether the address is any of the near router's.
func (l Link) StartsAt(addr netip.Addr, router func(netip.Addr) netip.Addr) bool {
	return router(l.Near) == router(addr) || l.NumberedFrom(addr, router)
}
