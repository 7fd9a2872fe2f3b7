package feed

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/listfile"
	"hopscope/internal/offline/mrtdump"
)

// origins holds the owner of each prefix that has lately had a route.
type origins map[key]owned

type owned struct {
	asn uint32
	// offered is set if no router that tells what it accepts has had the route.
	offered bool
	// absent is how long the routers have been without it.
	absent time.Duration
}

func originsIn(list []listfile.Network) origins {
	o := make(origins, len(list))
	for _, n := range list {
		if k, ok := keyOf(n.Prefix); ok {
			o[k] = owned{asn: n.ASN}
		}
	}
	return o
}

// update reorders the routes, and returns the number of new prefixes.
func (o origins) update(routes []announcement, elapsed, keep time.Duration) (added int) {
	for k, was := range o {
		was.absent += elapsed
		o[k] = was
	}
	slices.SortFunc(routes, func(a, b announcement) int {
		return cmp.Or(cmp.Compare(a.prefix, b.prefix), cmp.Compare(a.origin, b.origin))
	})
	var votes []uint32
	for len(routes) > 0 {
		prefix := routes[0].prefix
		offered := true
		for votes = votes[:0]; len(routes) > 0 && routes[0].prefix == prefix; routes = routes[1:] {
			votes = append(votes, routes[0].origin)
			offered = offered && routes[0].offered
		}
		was, known := o[prefix]
		if !known {
			added++
		}
		asn := elect(votes, was.asn)
		o[prefix] = owned{asn: asn, offered: offered && (asn != was.asn || was.offered)}
	}
	maps.DeleteFunc(o, func(_ key, is owned) bool { return is.absent > keep })
	return added
}

// forgetOffered drops the owners that may be from routes which a router has refused.
func (o origins) forgetOffered() {
	maps.DeleteFunc(o, func(_ key, is owned) bool { return is.offered })
}

// elect leaves a prefix with its owner in a tie, so that one with two origins does not flap.
func elect(votes []uint32, incumbent uint32) uint32 {
	if at := slices.Index(votes, incumbent); at > 0 {
		votes = slices.Concat(votes[at:], votes[:at])
	}
	return mrtdump.Commonest(votes)
}

// list starts with the operator's own lines. BGP has no names, so each network keeps the one that those, or else the list in force, give it.
func (o origins) list(own, inForce []listfile.Network) []listfile.Network {
	names, stated := map[uint32]string{}, map[netip.Prefix]bool{}
	for _, some := range [][]listfile.Network{own, inForce} {
		for _, n := range some {
			if n.Name != "" && names[n.ASN] == "" {
				names[n.ASN] = n.Name
			}
		}
	}
	list := slices.Grow(slices.Clone(own), len(o))
	for _, n := range own {
		stated[n.Prefix] = true
	}
	for _, k := range slices.Sorted(maps.Keys(o)) {
		if prefix, asn := k.prefix(), o[k].asn; !stated[prefix] {
			list = append(list, listfile.Network{Prefix: prefix, ASN: asn, Name: names[asn]})
		}
	}
	return list
}

// lostNetworks counts the entries that go, or go to another owner.
func lostNetworks(old, next []listfile.Network) (lost int) {
	owners := make(map[netip.Prefix]uint32, len(next))
	for _, n := range next {
		owners[n.Prefix] = n.ASN
	}
	for _, n := range old {
		if asn, listed := owners[n.Prefix]; !listed || asn != n.ASN {
			lost++
		}
	}
	return lost
}

func networksText(list []listfile.Network) (text []byte) {
	for _, n := range list {
		text = listfile.AppendNetwork(text, n)
	}
	return text
}
