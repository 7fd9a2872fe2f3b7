package shard

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// exposure says which of the places the query's flows run into, and what they lose. Unlike Paths it reads them all.
func (s *Shard) exposure(q api.Query, places []verdict.Place) *api.Exposure {
	x, index := &api.Exposure{Flows: make([]int, len(places))}, s.indexPlaces(places)
	line, counted := s.tally.Timeline(), 0
	last := make([]topo.FlowID, len(places))
	for id := range s.selected(q) {
		if !s.listed(id) {
			continue
		}
		index.visit(&s.topo.Flows[id], func(place int) {
			if last[place] != id {
				last[place], x.Flows[place] = id, x.Flows[place]+1
			}
		})
		if int(id) < len(s.tally.Flows) {
			x.Probed = max(x.Probed, s.tally.Flows[id].Newest.Time())
		}
		if counted < api.MaxLookupFlows && s.tally.Usable(id) {
			counted++
			for i := range line.Len() {
				c := line.Cell(&s.tally.Flows[id], i)
				x.Sent, x.Lost = x.Sent+uint64(c.Sent), x.Lost+uint64(c.Lost)
			}
		}
	}
	return x
}

// placeIndex finds the places that a flow runs into.
type placeIndex struct {
	*Shard
	places   []verdict.Place
	byLink   map[topo.LinkID][]int
	byPrefix map[netip.Prefix][]int
	// bySite has the places that are only sites.
	bySite map[string][]int
}

func (s *Shard) indexPlaces(places []verdict.Place) placeIndex {
	x := placeIndex{s, places, map[topo.LinkID][]int{}, map[netip.Prefix][]int{}, map[string][]int{}}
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
