package solve

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/base/table"
	"hopscope/internal/model/seam"
)

// atlas is the globals, with each router's addresses listed.
type atlas struct {
	seam.Globals
	// known gives an address's place in routers, whose first is unused.
	known   table.ByAddr[int32]
	routers []knownRouter
}

// A knownRouter is what is known of an address. Aliases are those in Globals.Routers with its ID, and kin those with its Kin.
type knownRouter struct {
	seam.Router
	aliases, kin []netip.Addr
}

func newAtlas(g *seam.Globals) *atlas {
	at := &atlas{Globals: *g, routers: make([]knownRouter, 1, 1+len(g.Routers))}
	aliases, kin := map[netip.Addr][]netip.Addr{}, map[netip.Addr][]netip.Addr{}
	addrs := slices.SortedFunc(maps.Keys(g.Routers), netip.Addr.Compare)
	for _, addr := range addrs {
		r := at.enter(addr)
		aliases[r.ID], kin[r.Kin] = append(aliases[r.ID], addr), append(kin[r.Kin], addr)
	}
	// An address may name a router, and not be listed itself.
	for i := range addrs {
		r := at.routers[1+i].Router
		at.enter(r.ID)
		at.enter(r.Kin)
	}
	for i := range at.routers {
		r := &at.routers[i]
		r.aliases, r.kin = aliases[r.ID], kin[r.Kin]
	}
	return at
}

func (at *atlas) enter(addr netip.Addr) seam.Router {
	if at.known.Get(addr) == 0 {
		r := at.Routers[addr]
		r.ID = cmp.Or(r.ID, addr)
		r.Kin = cmp.Or(r.Kin, r.ID)
		at.known.Set(addr, int32(len(at.routers)))
		at.routers = append(at.routers, knownRouter{Router: r})
	}
	return at.router(addr)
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
	if i := at.known.Get(addr); i != 0 {
		return at.routers[i].Router
	}
	return seam.Router{ID: addr, Kin: addr}
}

func (at *atlas) aliasesOf(addr netip.Addr) []netip.Addr {
	return orAlone(at.routers[at.known.Get(addr)].aliases, addr)
}

func (at *atlas) kinOf(addr netip.Addr) []netip.Addr {
	return orAlone(at.routers[at.known.Get(addr)].kin, addr)
}

// everyKin is kinOf with the address that names them, which need not be listed.
func (at *atlas) everyKin(addr netip.Addr) []netip.Addr {
	kin, name := at.kinOf(addr), at.router(addr).Kin
	if at.router(name).Kin == name {
		return including(slices.Clip(kin), name)
	}
	return kin
}

func orAlone(group []netip.Addr, addr netip.Addr) []netip.Addr {
	if len(group) == 0 {
		return []netip.Addr{addr}
	}
	return group
}
