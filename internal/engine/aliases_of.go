package engine

import (
	"net/netip"
	"slices"
)

// AliasesOf returns the other addresses that are surely of an address's router, in order.
// The operator's list has some that no trace shows. A nil atlas knows only those.
func (a *Atlas) AliasesOf(addr netip.Addr, list [][]netip.Addr) []netip.Addr {
	all, ids := []netip.Addr{addr}, map[netip.Addr]bool{}
	for _, listed := range list {
		if slices.Contains(listed, addr) {
			all = append(all, listed...)
		}
	}
	if a != nil {
		for _, one := range all {
			ids[a.globals.Routers[one].ID] = true
		}
		for other, router := range a.globals.Routers {
			if router.ID.IsValid() && ids[router.ID] {
				all = append(all, other)
			}
		}
	}
	slices.SortFunc(all, netip.Addr.Compare)
	return slices.DeleteFunc(slices.Compact(all), func(other netip.Addr) bool { return other == addr })
}
