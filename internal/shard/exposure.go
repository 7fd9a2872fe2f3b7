package shard

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// exposure says which of the places the query's flows run into, what they lose, and how fresh that is. Unlike Paths it reads them all.
func (s *Shard) exposure(f *Finding, q api.Query, places []verdict.Place) {
	x, index := &f.Exposure, s.indexPlaces(places)
	x.Flows, x.Back = make([]int, len(places)), make([]int, len(places))
	x.AtHop = q.Addr.IsValid() && s.topo.FindAddr(q.Addr) != 0
	line, sites := s.tally.Timeline(), make([]bool, len(s.topo.Sites))
	last, lastBack := make([]topo.FlowID, len(places)), make([]topo.FlowID, len(places))
	for id := range s.selected(q) {
		if !s.listed(id) {
			continue
		}
		flow, counts := &s.topo.Flows[id], &s.tally.Flows[id]
		index.visit(flow, func(place int) {
			if last[place] != id {
				last[place], x.Flows[place] = id, x.Flows[place]+1
			}
		})
		for _, l := range flow.Path.Links() {
			for _, place := range index.byReverse[l] {
				if lastBack[place] != id {
					lastBack[place], x.Back[place] = id, x.Back[place]+1
				}
			}
		}
		sites[flow.Site], x.Probed = true, max(x.Probed, counts.Newest.Time())
		if !s.tally.Usable(id) {
			continue
		}
		for i := range line.Len() {
			c := line.Cell(counts, i)
			x.Sent, x.Lost = x.Sent+uint64(c.Sent), x.Lost+uint64(c.Lost)
		}
		// A flow's last result stands for the present only while its agent would have reported a newer one.
		if heard := s.heard(flow); s.vouches(id) && s.tally.Now.Sub(counts.Newest.Time()) <= api.WatchedFor {
			x.Heard = max(x.Heard, heard)
			if s.tally.Now.Sub(heard) <= api.SilentAfter && s.tally.Now.Sub(s.lastThrough(id, 0).Time()) <= api.WatchedFor {
				f.Fresh = append(f.Fresh, flow.Tuple.Dst)
			}
		}
	}
	for site, has := range sites {
		if has {
			x.Sites = append(x.Sites, s.topo.Sites[site].Name)
		}
	}
}

// heard returns the newest evidence of the agent that measures a flow. A way back is measured by the agent that it leads to.
func (s *Shard) heard(f *topo.Flow) clock.Time {
	if f.Mirror != 0 && (f.Guest || f.Reflects) {
		f = &s.topo.Flows[f.Mirror]
	}
	return s.topo.Agents[f.Agent].Newest
}

// vouches reports whether a flow can make a read fresh. Where there are agents, a file cannot.
func (s *Shard) vouches(id topo.FlowID) bool {
	return !s.topo.Flows[id].Recorded || s.planner.Fleet == 0
}

// placeIndex finds the places that a flow runs into.
type placeIndex struct {
	*Shard
	places []verdict.Place
	byLink map[topo.LinkID][]int
	// byReverse has the links that may be the other direction of a place's.
	byReverse map[topo.LinkID][]int
	byPrefix  map[netip.Prefix][]int
	// bySite has the places that are only sites.
	bySite map[string][]int
}

func (s *Shard) indexPlaces(places []verdict.Place) placeIndex {
	x := placeIndex{s, places, map[topo.LinkID][]int{}, s.reverseLinks(places), map[netip.Prefix][]int{}, map[string][]int{}}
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
		if to := byRouters[s.chart.Router(s.topo.Addr(near))]; to != nil {
			for _, id := range s.topo.Out(near) {
				if places := to[s.chart.Router(s.topo.Addr(s.topo.Links[id].Far))]; places != nil {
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
