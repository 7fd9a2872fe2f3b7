package owner

import (
	"cmp"
	"maps"
	"net/netip"
	"regexp"
	"slices"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// An exchange numbers its members' ports and runs none of their routers. Only its name gives it away.
var exchangeName = regexp.MustCompile(`(?i)\b(\w{0,2}IX|LINX|IXP|exchange|peering)\b`)

// votes counts addresses by the network that numbered them.
type votes map[uint32]int

func (v *votes) add(asn uint32) {
	if asn == 0 {
		return
	}
	if *v == nil {
		*v = votes{}
	}
	(*v)[asn]++
}

// router is what the map shows around one router.
type router struct {
	addrs []netip.Addr
	// own numbered its addresses, next those that follow it, and hosts the destinations and agents on it.
	own, next, hosts votes
	// lent holds the networks of own whose routers may have come just before those addresses.
	lent votes
	// stated is the network that the list gives one of its addresses alone.
	stated uint32
}

type graph struct {
	list    List
	routers map[netip.Addr]*router
	addrs   map[netip.Addr]*address
	// size counts each network's addresses, and transit marks those through which another is reached.
	size    votes
	transit map[uint32]bool
	names   map[uint32]string
}

type address struct {
	*router
	// asn is 0 if it is unlisted, or an exchange's.
	asn       uint32
	prev      []*address
	hostsSeen []netip.Addr
}

// Infer works out the holders of the routers in the views. routers is as from alias.Resolve.
func Infer(views []*alias.View, routers map[netip.Addr]seam.Router, list List) Map {
	g := &graph{list: list, routers: map[netip.Addr]*router{}, addrs: map[netip.Addr]*address{}, transit: map[uint32]bool{}, names: map[uint32]string{}}
	for _, view := range views {
		addrs := make([]*address, len(view.Addrs))
		for i := range view.Addrs {
			addrs[i] = g.add(&view.Addrs[i], routers)
		}
		for _, s := range view.Steps {
			if near, far := addrs[s.Near], addrs[s.Far]; !slices.Contains(far.prev, near) {
				far.prev = append(far.prev, near)
			}
		}
	}
	for _, a := range g.addrs {
		g.link(a)
	}
	m := Map{}
	for _, r := range g.routers {
		asn, or := g.holder(r)
		for _, addr := range r.addrs {
			if n, _ := list(addr); asn != 0 && (n.ASN != asn || or != 0) && !n.Prefix.IsSingleIP() {
				m[addr] = Holder{verdict.Owner{ASN: asn, Name: g.names[asn]}, verdict.Owner{ASN: or, Name: g.names[or]}}
			}
		}
	}
	return m
}

// network returns who numbered an address, and whether the list gives that address alone.
func (g *graph) network(addr netip.Addr) (asn uint32, alone bool) {
	n, _ := g.list(addr)
	// The greatest of several names, so that the order of the views does not matter.
	if name, known := g.names[n.ASN]; n.ASN != 0 && (!known || n.Name > name) {
		g.names[n.ASN] = n.Name
	}
	return n.ASN, n.Prefix.IsSingleIP()
}

func (g *graph) add(seen *alias.Address, routers map[netip.Addr]seam.Router) *address {
	a := g.addrs[seen.Addr]
	if a == nil {
		id := cmp.Or(routers[seen.Addr].Kin, seen.Addr)
		if g.routers[id] == nil {
			g.routers[id] = &router{}
		}
		a = &address{router: g.routers[id]}
		g.addrs[seen.Addr], a.addrs = a, append(a.addrs, seen.Addr)
		n, _ := g.list(seen.Addr)
		if asn, alone := g.network(seen.Addr); alone {
			a.asn, a.stated = asn, max(a.stated, asn)
		} else if !exchangeName.MatchString(n.Name) {
			a.asn = asn
		}
		a.own.add(a.asn)
		g.size.add(a.asn)
	}
	for _, host := range seen.Hosts {
		if !slices.Contains(a.hostsSeen, host) {
			asn, _ := g.network(host)
			a.hostsSeen = append(a.hostsSeen, host)
			a.hosts.add(asn)
		}
	}
	return a
}

// link tells the routers before an address of it.
func (g *graph) link(a *address) {
	var told []*router
	for _, prev := range a.prev {
		if !slices.Contains(told, prev.router) {
			told = append(told, prev.router)
			prev.next.add(a.asn)
		}
		if a.asn != 0 && prev.asn != a.asn {
			g.transit[prev.asn] = true
		}
	}
	if len(a.prev) == 0 || slices.ContainsFunc(a.prev, func(prev *address) bool { return prev.own[a.asn] > 0 }) {
		a.lent.add(a.asn)
	}
}

// ranked returns the networks, those with the most votes first, and of equals the smallest.
func (g *graph) ranked(v votes) []uint32 {
	return slices.SortedFunc(maps.Keys(v), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(v[b], v[a]), cmp.Compare(g.size[a], g.size[b]), cmp.Compare(a, b))
	})
}

// holder returns the network that runs a router, and another if that is unsure.
func (g *graph) holder(r *router) (asn, or uint32) {
	if r.stated != 0 {
		return r.stated, 0
	}
	behind, both := maps.Clone(r.next), votes{}
	for asn := range r.hosts {
		behind.add(asn)
		if r.own[asn] > 0 {
			return g.ranked(r.hosts)[0], 0
		}
	}
	for asn, n := range r.own {
		if behind[asn] > 0 {
			both[asn] = n + behind[asn]
		}
	}
	own, next := append(g.ranked(r.own), 0, 0), g.ranked(behind)
	// No router before it is in these networks, so they numbered its links from this side.
	unlent := append(slices.DeleteFunc(g.ranked(r.own), func(asn uint32) bool { return r.lent[asn] > 0 }), 0)
	switch {
	case len(r.hosts) == 1 && len(r.own) != 1:
		return g.ranked(r.hosts)[0], 0
	case len(both) > 0:
		// Its links in and out are numbered by one network, which has it at one end of each.
		inside := append(g.ranked(both), 0)
		return inside[0], firstBut(inside[0], inside[1], unlent[0])
	case len(next) != 1:
		return own[0], firstBut(own[0], append([]uint32{own[1]}, next...)...)
	case len(r.own) > 1 && unlent[0] != 0:
		return unlent[0], next[0]
	case len(r.own) > 1 && g.transit[next[0]]:
		// It may as well be a customer's, whose provider numbered the link out.
		return next[0], own[0]
	case len(r.own) != 1:
		// Several networks, or an exchange, lead to it, and it leads into one.
		return next[0], 0
	case r.lent[own[0]] > 0 && (len(r.hosts) > 0 || !g.transit[next[0]] || g.size[next[0]] < g.size[own[0]]):
		// The border lies just before it or just after it. The provider numbers that link, and is the larger.
		return next[0], own[0]
	}
	return own[0], next[0]
}

// firstBut returns the first of the networks that is known and is not asn, or 0.
func firstBut(asn uint32, networks ...uint32) uint32 {
	return cmp.Or(slices.DeleteFunc(networks, func(other uint32) bool { return other == asn })...)
}
