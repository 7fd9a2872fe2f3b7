package shard

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// placeIndex finds the places that a flow runs into.
type placeIndex struct {
	*Shard
	places []verdict.Place
	byLink map[topo.LinkID][]int
	// byReverse has the links that may be the other direction of a place's, once its reader has found them.
	byReverse map[topo.LinkID][]int
	byPrefix  map[netip.Prefix][]int
	// bySite has the places that are only sites.
	bySite map[string][]int
}

func (s *Shard) indexPlaces(places []verdict.Place) placeIndex {
	x := placeIndex{s, places, map[topo.LinkID][]int{}, nil, map[netip.Prefix][]int{}, map[string][]int{}}
	for i, p := range places {
		for _, id := range s.linksOf(p) {
			x.byLink[id] = append(x.byLink[id], i)
		}
		if len(p.Links)+len(p.Routers) > 0 {
			continue
		}
		for _, prefix := range p.Prefixes {
			x.byPrefix[prefix] = append(x.byPrefix[prefix], i)
		}
		for _, site := range p.Sites {
			if p.Prefixes == nil {
				x.bySite[site] = append(x.bySite[site], i)
			}
		}
	}
	return x
}

// linksOf returns the map's links into a place's routers, and those that may be its links.
func (s *Shard) linksOf(p verdict.Place) (ids []topo.LinkID) {
	for _, router := range p.Routers {
		for _, addr := range s.topo.FindAddrs(nil, router) {
			ids = append(ids, s.topo.In(addr)...)
		}
	}
	for _, named := range p.Links {
		for _, far := range s.topo.FindAddrs(nil, named.Far) {
			for _, id := range s.topo.In(far) {
				l := &s.topo.Links[id]
				if l.Hidden > 0 || named.HiddenHops > 0 || s.chart.Router(s.topo.Addr(l.Near)) == s.chart.Router(named.Near) {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}

// reverseLinks finds the links from a named link's far router to its near one. Aliases may not show that, so the far address's subnet counts too.
func (s *Shard) reverseLinks(places []verdict.Place) map[topo.LinkID][]int {
	found, byRouters := map[topo.LinkID][]int{}, map[netip.Addr]map[netip.Addr][]int{}
	for i, p := range places {
		for _, named := range p.Links {
			from := s.chart.Router(named.Far)
			if byRouters[from] == nil {
				byRouters[from] = map[netip.Addr][]int{}
			}
			byRouters[from][s.chart.Router(named.Near)] = append(byRouters[from][s.chart.Router(named.Near)], i)
			if mate := s.mate(named.Far); named.HiddenHops == 0 && mate != 0 && s.chart.Router(s.topo.Addr(mate)) != from {
				for _, id := range s.topo.In(mate) {
					found[id] = append(found[id], i)
				}
			}
		}
	}
	for near := topo.AddrID(1); len(byRouters) > 0 && int(near) < len(s.topo.Addrs); near++ {
		if to := byRouters[s.kin(near)]; to != nil {
			for _, id := range s.topo.Out(near) {
				if places := to[s.kin(s.topo.Links[id].Far)]; places != nil {
					found[id] = append(found[id], places...)
				}
			}
		}
	}
	return found
}

// mate returns the other address of a link's subnet, if it is on the map. That is a /30 only if no address shows it to be cut into /31s.
func (s *Shard) mate(addr netip.Addr) topo.AddrID {
	mates := verdict.Mates(addr)
	if id := s.topo.FindAddr(mates[0]); id != 0 || len(mates) == 1 || s.topo.FindAddr(verdict.Mates(mates[1])[0]) != 0 {
		return id
	}
	return s.topo.FindAddr(mates[1])
}

func (x placeIndex) visit(f *topo.Flow, found func(place int)) {
	site := x.topo.Sites[f.Site].Name
	for _, l := range f.Path.Links() {
		for _, i := range x.byLink[l] {
			found(i)
		}
	}
	for _, i := range x.bySite[site] {
		found(i)
	}
	if len(x.byPrefix) == 0 {
		return
	}
	home, _ := x.lists.Home(f.Tuple.Dst.Addr())
	for _, prefix := range []netip.Prefix{x.lists.Prefix(f.Tuple.Dst.Addr()), home} {
		for _, i := range x.byPrefix[prefix] {
			if sites := x.places[i].Sites; sites == nil || slices.Contains(sites, site) {
				found(i)
			}
		}
	}
}
