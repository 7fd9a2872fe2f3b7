package solve

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// atlas is the globals, with each router's addresses listed.
type atlas struct {
	seam.Globals
	aliases, kin map[netip.Addr][]netip.Addr
}

func newAtlas(g *seam.Globals) *atlas {
	at := &atlas{Globals: *g, aliases: map[netip.Addr][]netip.Addr{}, kin: map[netip.Addr][]netip.Addr{}}
	for addr := range g.Routers {
		r := at.router(addr)
		at.aliases[r.ID], at.kin[r.Kin] = append(at.aliases[r.ID], addr), append(at.kin[r.Kin], addr)
	}
	for _, groups := range []map[netip.Addr][]netip.Addr{at.aliases, at.kin} {
		for _, group := range groups {
			slices.SortFunc(group, netip.Addr.Compare)
		}
	}
	return at
}

// changedSince yields the addresses whose routers differ in an earlier atlas.
func (at *atlas) changedSince(was *atlas) iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		for addr, r := range at.Routers {
			if was.Routers[addr] != r && !yield(addr) {
				return
			}
		}
		for addr := range was.Routers {
			if _, kept := at.Routers[addr]; !kept && !yield(addr) {
				return
			}
		}
	}
}

// router takes an address of which nothing is known for a router of its own.
func (at *atlas) router(addr netip.Addr) seam.Router {
	r := at.Routers[addr]
	if !r.ID.IsValid() {
		r.ID = addr
	}
	if !r.Kin.IsValid() {
		r.Kin = r.ID
	}
	return r
}

func (at *atlas) aliasesOf(addr netip.Addr) []netip.Addr {
	return orAlone(at.aliases[at.router(addr).ID], addr)
}

func (at *atlas) kinOf(addr netip.Addr) []netip.Addr {
	return orAlone(at.kin[at.router(addr).Kin], addr)
}

func orAlone(group []netip.Addr, addr netip.Addr) []netip.Addr {
	if len(group) == 0 {
		return []netip.Addr{addr}
	}
	return group
}

// node is one position on a path. A hole has no address.
type node struct {
	addr netip.Addr
	seam.Router
}

func (n *node) hole() bool { return !n.addr.IsValid() }

// oneLink reports whether the address may stand for just the link that a probe came in on.
func (n *node) oneLink() bool { return n.Answers == seam.ByLinkIn || n.Answers == seam.Unknown }

// agrees reports whether a path that an earlier atlas gave still holds.
func (at *atlas) agrees(path []node) bool {
	return !slices.ContainsFunc(path[1:len(path)-1], func(n node) bool { return !n.hole() && n.Router != at.router(n.addr) })
}

// path returns a flow's nodes by TTL, from its source to its destination.
func (at *atlas) path(f *seam.Flow) []node {
	end := func(addr netip.Addr) node {
		addr = cmp.Or(addr, netip.IPv6Unspecified()) // An end is never a hole, though a file may not know it.
		return node{addr, seam.Router{ID: addr, Kin: addr}}
	}
	path := append(make([]node, 0, len(f.Hops)+3), end(f.Tuple.Src))
	for i := range f.Hops {
		n := node{addr: f.Hops[i].Addr}
		if !n.hole() {
			n.Router = at.router(n.addr)
		}
		path = append(path, n)
	}
	if !f.Reached {
		path = append(path, node{}) // The rest of the way is not known.
	}
	return append(path, end(f.Tuple.Dst))
}
