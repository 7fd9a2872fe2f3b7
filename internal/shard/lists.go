package shard

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"github.com/gaissmai/bart"

	"hopscope/internal/base/prefixes"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
)

// Lists are what operators have told the cluster. They never change, so the hub and every
// shard of a process share one value. The zero Lists are empty, and each With keeps its argument.
type Lists struct {
	Targets   []plan.Target
	Forbidden []netip.Prefix
	Networks  []listfile.Network
	Aliases   [][]netip.Addr

	// These hold no pointers in their entries, which the collector would go through again and again.
	prefixes prefixes.Set
	networks prefixes.Table[int32]
	// exchanges are few.
	exchanges []listfile.Network
	lans      prefixes.Table[int32]
	// shared has the targets that are probed at an address, heaviest first, where its longest match does not tell them all.
	shared map[netip.Addr][]plan.Target
	// fellows counts, for the heaviest of each, the others that lie apart from it.
	fellows map[netip.Prefix]int
	// shares gives each listed prefix's part of all traffic. Few need it, so it is made on demand.
	shares      func() map[netip.Prefix]float64
	siteWeights func() *siteWeights
	// groups has each listed address's place in Aliases.
	groups map[netip.Addr]int
}

// WithTargets replaces the watched prefixes.
func (l Lists) WithTargets(targets []plan.Target) *Lists {
	l.Targets, l.prefixes = targets, new(bart.Lite)
	l.shares = sync.OnceValue(func() map[netip.Prefix]float64 { return sharesOf(targets) })
	l.siteWeights = sync.OnceValue(func() *siteWeights { return siteWeightsOf(targets) })
	for _, t := range targets {
		l.prefixes.Insert(t.Prefix)
	}
	l.shared, l.fellows = map[netip.Addr][]plan.Target{}, map[netip.Prefix]int{}
	for _, t := range targets {
		if at := t.First(); t.Prefix.IsValid() && l.Around(at) != t.Prefix.Masked() {
			l.shared[at] = nil
		}
	}
	for _, t := range targets {
		if others, ok := l.shared[t.First()]; ok {
			l.shared[t.First()] = append(others, t)
		}
	}
	for _, some := range l.shared {
		slices.SortStableFunc(some, func(a, b plan.Target) int { return cmp.Compare(b.Weight, a.Weight) })
		for _, t := range some {
			if !t.Prefix.Overlaps(some[0].Prefix) {
				l.fellows[some[0].Prefix]++
			}
		}
	}
	return &l
}

func sharesOf(targets []plan.Target) map[netip.Prefix]float64 {
	shares, total := make(map[netip.Prefix]float64, len(targets)), 0.0
	for _, t := range targets {
		total += t.Weight
	}
	for i := 0; i < len(targets) && total > 0; i++ {
		shares[targets[i].Prefix.Masked()] += targets[i].Weight / total
	}
	return shares
}

// Share returns the part of all traffic that the list gives to a prefix, or 1 if it gives none.
func (l *Lists) Share(prefix netip.Prefix) float64 {
	if l.shares == nil {
		return 1
	}
	return cmp.Or(l.shares()[prefix.Masked()], 1)
}

// WithForbidden replaces the prefixes that are never probed.
func (l Lists) WithForbidden(prefixes []netip.Prefix) *Lists {
	l.Forbidden = prefixes
	return &l
}

// WithNetworks replaces the owners of addresses.
func (l Lists) WithNetworks(networks []listfile.Network) *Lists {
	l.Networks, l.networks = networks, indexOf(networks)
	return &l
}

// WithExchanges replaces the exchanges' LANs.
func (l Lists) WithExchanges(lans []listfile.Network) *Lists {
	l.exchanges, l.lans = lans, indexOf(lans)
	return &l
}

func indexOf(networks []listfile.Network) *bart.Table[int32] {
	index := new(bart.Table[int32])
	for i, n := range networks {
		index.Insert(n.Prefix, int32(i))
	}
	return index
}

// Exchanges returns the LANs, which the caller must not change.
func (l *Lists) Exchanges() []listfile.Network { return l.exchanges }

// SameNetworks reports whether Network gives the same answers in both.
func (l *Lists) SameNetworks(other *Lists) bool {
	return slices.Equal(l.Networks, other.Networks) && slices.Equal(l.exchanges, other.exchanges)
}

// WithAliases replaces the groups of addresses that are known to be one router.
func (l Lists) WithAliases(groups [][]netip.Addr) *Lists {
	l.Aliases, l.groups = groups, map[netip.Addr]int{}
	for i, group := range groups {
		for _, addr := range group {
			l.groups[addr] = i
		}
	}
	return &l
}

// Router returns one address for all those that may be one router's. The map's routers lack the listed addresses that no trace shows.
func (l *Lists) Router(addr netip.Addr, routers map[netip.Addr]seam.Router) netip.Addr {
	group, listed := l.groups[addr]
	if kin := routers[addr].Kin; kin.IsValid() || !listed {
		return cmp.Or(kin, addr)
	}
	for _, other := range l.Aliases[group] {
		if kin := routers[other].Kin; kin.IsValid() {
			return kin
		}
	}
	return l.Aliases[group][0]
}

// Joined adds the lists that other has.
func (l Lists) Joined(other *Lists) *Lists {
	if other.prefixes != nil {
		l.Targets, l.prefixes, l.shared, l.fellows, l.shares = other.Targets, other.prefixes, other.shared, other.fellows, other.shares
		l.siteWeights = other.siteWeights
	}
	if other.networks != nil {
		l.Networks, l.networks = other.Networks, other.networks
	}
	if other.lans != nil {
		l.exchanges, l.lans = other.exchanges, other.lans
	}
	if other.Forbidden != nil {
		l.Forbidden = other.Forbidden
	}
	if other.Aliases != nil {
		l.Aliases, l.groups = other.Aliases, other.groups
	}
	return &l
}

// probedAt returns the targets that are probed at a destination, heaviest first, or none if its longest match tells them all.
func (l *Lists) probedAt(dest netip.Addr) []plan.Target {
	if some, ok := l.shared[dest]; ok || len(l.shared) == 0 {
		return some
	}
	around := plan.Target{Prefix: l.Around(dest)}
	some := slices.DeleteFunc(slices.Clone(l.shared[around.First()]), func(t plan.Target) bool { return !t.Tries(dest) })
	if !slices.ContainsFunc(some, func(t plan.Target) bool { return t.Prefix.Masked() == around.Prefix }) {
		return nil // It is listed with this address, which says nothing of the others' searches.
	}
	return some
}

// Prefix returns the heaviest watched prefix that is probed at a destination, or else the one around it.
func (l *Lists) Prefix(dest netip.Addr) netip.Prefix {
	if some := l.probedAt(dest); len(some) > 0 {
		return some[0].Prefix
	}
	return l.Around(dest)
}

// Home returns the narrowest watched prefix that is probed at a destination and holds it, and its part in the weight of all that are probed there.
// If none holds it, that is what Prefix returns, with all the weight.
func (l *Lists) Home(dest netip.Addr) (home netip.Prefix, part float64) {
	var own, all float64
	for _, t := range l.probedAt(dest) {
		if all += t.Weight; t.Prefix.Contains(dest) {
			if own += t.Weight; t.Prefix.Bits() > home.Bits() {
				home = t.Prefix
			}
		}
	}
	switch {
	case !home.IsValid():
		return l.Prefix(dest), 1
	case all == 0:
		return home, 1
	}
	return home, own / all
}

// Count returns how many watched prefixes these stand for, which Prefix has returned.
func (l *Lists) Count(prefixes []netip.Prefix) int {
	n := len(prefixes)
	for _, p := range prefixes {
		n += l.fellows[p]
	}
	return n
}

// within reports whether a prefix holds a destination, or a watched prefix that is probed at it.
func (l *Lists) within(prefix netip.Prefix, dest netip.Addr) bool {
	return prefix.Contains(dest) || slices.ContainsFunc(l.probedAt(dest), func(t plan.Target) bool {
		return prefix.Bits() <= t.Prefix.Bits() && prefix.Overlaps(t.Prefix)
	})
}

// listed reports whether a destination is a target, or lies in one.
func (l *Lists) listed(dest netip.Addr) bool {
	return len(l.shared[dest]) > 0 || l.prefixes != nil && l.prefixes.Contains(dest)
}

// Around returns the watched prefix that holds an address, or else its /24 or /48.
func (l *Lists) Around(dest netip.Addr) netip.Prefix {
	if l.prefixes != nil {
		if p, ok := l.prefixes.LookupPrefixLPM(netip.PrefixFrom(dest, dest.BitLen())); ok {
			return p
		}
	}
	if dest.Is4() {
		return netip.PrefixFrom(dest, 24).Masked()
	}
	return netip.PrefixFrom(dest, 48).Masked()
}

// Network returns the owner of an address. Whoever announces an exchange's LAN runs none of the routers on it, so there only an address that is listed alone has one.
func (l *Lists) Network(addr netip.Addr) (listfile.Network, bool) {
	n, listed := longestMatch(l.Networks, l.networks, addr)
	lan, onLAN := l.LAN(addr)
	if onLAN && !n.Prefix.IsSingleIP() {
		return lan, true
	}
	return n, listed
}

// LAN returns the exchange's that holds an address.
func (l *Lists) LAN(addr netip.Addr) (listfile.Network, bool) {
	return longestMatch(l.exchanges, l.lans, addr)
}

func longestMatch(networks []listfile.Network, index prefixes.Table[int32], addr netip.Addr) (listfile.Network, bool) {
	if index != nil {
		if i, ok := index.Lookup(addr); ok {
			return networks[i], true
		}
	}
	return listfile.Network{}, false
}

func (l *Lists) sameForbidden(other *Lists) bool { return slices.Equal(l.Forbidden, other.Forbidden) }
