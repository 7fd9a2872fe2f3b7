package owner

import (
	"cmp"
	"maps"
	"net/netip"
	"regexp"
	"slices"

	"hopscope/internal/base/table"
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
	addrs   []*address
	byAddr  table.ByAddr[*address]
	// size counts each network's addresses, and transit marks those through which another is reached.
	size    votes
	transit map[uint32]bool
	names   map[uint32]string
}

type address struct {
	*router
	addr netip.Addr
	// asn is 0 if it is unlisted, or an exchange's.
	asn       uint32
	prev      []*address
	hostsSeen []netip.Addr
}

// Infer works out the holders of the routers in the views. routers is as from alias.Resolve.
func Infer(views []*alias.View, routers map[netip.Addr]seam.Router, list List) Map {
	g := &graph{list: list, routers: map[netip.Addr]*router{}, transit: map[uint32]bool{}, names: map[uint32]string{}}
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
		asn, or, shown := g.holder(r)
		for _, addr := range r.addrs {
			if n, _ := list(addr); asn != 0 && (n.ASN != asn || !shown) && !n.Prefix.IsSingleIP() {
				m[addr] = Holder{Owner: verdict.Owner{ASN: asn, Name: g.names[asn]}, Or: verdict.Owner{ASN: or, Name: g.names[or]}, Unsure: !shown}
			}
		}
	}
	g.addNeighbours(m)
	return m
}

// addNeighbours notes a network's neighbours at each address by which traces may enter it.
func (g *graph) addNeighbours(m Map) {
	type network struct {
		entries          []netip.Addr
		upstream, hidden votes
	}
	networks := map[uint32]network{}
	for _, a := range g.addrs {
		addr := a.addr
		asn, enters := m.Of(addr, g.list).ASN, len(a.prev) == 0
		n := networks[asn]
		for _, prev := range a.prev {
			if other := m.Of(prev.addr, g.list).ASN; other != asn {
				n.upstream.add(other)
				enters = true
			}
		}
		if other := g.list.otherEnd(addr); other.ASN != 0 && other.ASN != asn && g.size[other.ASN] == 0 && !exchangeName.MatchString(other.Name) {
			n.hidden.add(other.ASN)
			g.names[other.ASN] = max(g.names[other.ASN], other.Name)
		}
		if enters {
			n.entries = append(n.entries, addr)
		}
		networks[asn] = n
	}
	for asn, n := range networks {
		if asn == 0 || len(n.upstream)+len(n.hidden) == 0 {
			continue
		}
		upstream, hidden := slices.Sorted(maps.Keys(n.upstream)), []verdict.Owner(nil)
		for _, other := range slices.Sorted(maps.Keys(n.hidden)) {
			hidden = append(hidden, verdict.Owner{ASN: other, Name: g.names[other]})
		}
		for _, addr := range n.entries {
			h := m.Of(addr, g.list)
			h.Upstream, h.Hidden = upstream, hidden
			m[addr] = h
		}
	}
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
	a := g.byAddr.Get(seen.Addr)
	if a == nil {
		id := cmp.Or(routers[seen.Addr].Kin, seen.Addr)
		if g.routers[id] == nil {
			g.routers[id] = &router{}
		}
		a = &address{router: g.routers[id], addr: seen.Addr}
		g.byAddr.Set(seen.Addr, a)
		g.addrs, a.addrs = append(g.addrs, a), append(a.addrs, seen.Addr)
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
		// A router that answers from its link out shows one link twice, and not one on each side.
		if !slices.Contains(told, prev.router) && !oneLink(prev.addr, a.addr) {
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

// oneLink reports whether two addresses may be the ends of a /31 or a /30.
func oneLink(a, b netip.Addr) bool {
	if b.Less(a) {
		a, b = b, a
	}
	return a.Next() == b && a.As16()[15]%4 != 3
}

// ranked returns the networks, those with the most votes first, and of equals the smallest.
func (g *graph) ranked(v votes) []uint32 {
	return slices.SortedFunc(maps.Keys(v), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(v[b], v[a]), cmp.Compare(g.size[a], g.size[b]), cmp.Compare(a, b))
	})
}

// holder returns the network that runs a router, and whether the map shows that. If not, it is a guess, and or is the next best or 0.
// Either side may number a link, so the addresses on one side of a router never show it.
func (g *graph) holder(r *router) (asn, or uint32, shown bool) {
	if r.stated != 0 {
		return r.stated, 0, true
	}
	behind, both := maps.Clone(r.next), votes{}
	for asn := range r.hosts {
		behind.add(asn)
		if r.own[asn] > 0 {
			return g.ranked(r.hosts)[0], 0, true
		}
	}
	for asn, n := range r.own {
		if behind[asn] > 0 {
			both[asn] = n + behind[asn]
		}
	}
	own, next := append(g.ranked(r.own), 0), g.ranked(behind)
	// No router before it is in these networks, so they numbered its links from this side.
	unlent := append(slices.DeleteFunc(g.ranked(r.own), func(asn uint32) bool { return r.lent[asn] > 0 }), 0)
	switch asn = own[0]; {
	case len(r.hosts) == 1 && len(r.own) != 1:
		return g.ranked(r.hosts)[0], 0, true
	case len(both) > 0 && len(r.own) == 1:
		// Its links in and out are numbered by one network, which has it at one end of each.
		return asn, 0, true
	case len(both) > 0:
		asn = g.ranked(both)[0]
	case len(next) != 1:
	case len(r.own) > 1 && unlent[0] != 0:
		return unlent[0], next[0], false
	case len(r.own) != 1:
		// Several networks, or an exchange, lead to it, and it leads into one.
		asn = next[0]
	case r.lent[asn] > 0 && (len(r.hosts) > 0 || !g.transit[next[0]] || g.size[next[0]] < g.size[asn]):
		// The border lies just before it or just after it. The provider numbers that link, and is the larger.
		asn = next[0]
	}
	others := slices.DeleteFunc(slices.Concat(g.ranked(both), own, next), func(other uint32) bool { return other == asn })
	return asn, cmp.Or(others...), false
}
