// Package prefixes has the types for struct fields that hold bart's tables.
//
// Go compiles a generic type's methods again in every package that can reach the type through
// a field. For bart's that is seconds each, and an interface stops it. See journal/test-time.md.
package prefixes

import (
	"iter"
	"net/netip"
)

// Table gives the value of an address's longest matching prefix.
type Table[V any] interface {
	Insert(netip.Prefix, V)
	Lookup(netip.Addr) (V, bool)
	LookupPrefixLPM(netip.Prefix) (netip.Prefix, V, bool)
}

// Set is a Table with no values.
type Set interface {
	Insert(netip.Prefix)
	Contains(netip.Addr) bool
	Subnets(netip.Prefix) iter.Seq[netip.Prefix]
	Supernets(netip.Prefix) iter.Seq[netip.Prefix]
	LookupPrefixLPM(netip.Prefix) (netip.Prefix, bool)
}
