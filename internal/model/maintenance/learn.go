package maintenance

import (
	"maps"
	"net/netip"
	"slices"
)

// Learn takes the aliases that are known now, and reports whether that changed anything. It does not write to the old map.
// Work drains a router, which is then forgotten. So an end that now has none loses none, nor does a window that is holding a verdict.
func (m *Mapped) Learn(known map[netip.Addr][]netip.Addr, holding bool) (changed bool) {
	all := map[netip.Addr][]netip.Addr{}
	maps.Copy(all, m.Aliases)
	for end, aliases := range known {
		if holding {
			aliases = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(aliases, all[end])), netip.Addr.Compare))
		}
		all[end] = aliases
	}
	if changed = !maps.EqualFunc(all, m.Aliases, slices.Equal); changed {
		m.Aliases = all
	}
	return changed
}
