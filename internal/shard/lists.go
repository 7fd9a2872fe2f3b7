package shard

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"hopscope/internal/base/prefixes"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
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
}

// WithTargets replaces the watched prefixes.
func (l Lists) WithTargets(targets []plan.Target) *Lists {
	l.Targets, l.prefixes = targets, new(bart.Lite)
	for _, t := range targets {
		l.prefixes.Insert(t.Prefix)
	}
	return &l
}

// WithForbidden replaces the prefixes that are never probed.
func (l Lists) WithForbidden(prefixes []netip.Prefix) *Lists {
	l.Forbidden = prefixes
	return &l
}

// WithNetworks replaces the owners of addresses.
func (l Lists) WithNetworks(networks []listfile.Network) *Lists {
	l.Networks, l.networks = networks, new(bart.Table[int32])
	for i, n := range networks {
		l.networks.Insert(n.Prefix, int32(i))
	}
	return &l
}

// WithAliases replaces the groups of addresses that are known to be one router.
func (l Lists) WithAliases(groups [][]netip.Addr) *Lists {
	l.Aliases = groups
	return &l
}

// Joined adds the lists that other has.
func (l Lists) Joined(other *Lists) *Lists {
	if other.prefixes != nil {
		l.Targets, l.prefixes = other.Targets, other.prefixes
	}
	if other.networks != nil {
		l.Networks, l.networks = other.Networks, other.networks
	}
	if other.Forbidden != nil {
		l.Forbidden = other.Forbidden
	}
	if other.Aliases != nil {
		l.Aliases = other.Aliases
	}
	return &l
}

// Prefix returns the watched prefix that holds a destination, or else its /24 or /48.
func (l *Lists) Prefix(dest netip.Addr) netip.Prefix {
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

// Network returns the owner of an address.
func (l *Lists) Network(addr netip.Addr) (listfile.Network, bool) {
	if l.networks != nil {
		if i, ok := l.networks.Lookup(addr); ok {
			return l.Networks[i], true
		}
	}
	return listfile.Network{}, false
}

func (l *Lists) sameForbidden(other *Lists) bool { return slices.Equal(l.Forbidden, other.Forbidden) }
