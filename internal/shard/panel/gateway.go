package panel

import (
	"net/netip"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// locale returns the site of a gateway whose address other sites use too, or 0.
func (d *Desk) locale(id topo.AddrID) seam.Locale {
	if site := d.Map.Addrs[id].Site; site != 0 {
		if l := seam.LocaleOf(d.Map.Sites[site].Name); d.Routers[l.Own(d.Map.Addr(id))].ID.IsValid() {
			return l
		}
	}
	return 0
}

// addr is a router's address as the solver knows it.
func (d *Desk) addr(id topo.AddrID) netip.Addr { return d.locale(id).Own(d.Map.Addr(id)) }

// findAddrs appends the ids of an address that the solver has given.
func (d *Desk) findAddrs(ids []topo.AddrID, addr netip.Addr) []topo.AddrID {
	if addr.Zone() == "" {
		return d.Map.FindAddrs(ids, addr)
	}
	for _, id := range d.Map.FindAddrs(nil, seam.Plain(addr)) {
		if d.addr(id) == addr {
			ids = append(ids, id)
		}
	}
	return ids
}
