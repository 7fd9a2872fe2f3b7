package solve

import (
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
