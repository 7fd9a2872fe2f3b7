package shard

import (
	"net/netip"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

const (
	// detourHops is how many routers before and after a place are tried as the ends of its ECMP branch.
	detourHops = 4
	// A path that nothing has shown for pathLasts before a fault began says nothing of the traffic that it hurts.
	pathLasts = 15 * time.Minute
)

// Ends are the two ends of a flow. They hold no pointers, since one answer may have 100,000.
type Ends struct {
	// Site is a place in the finding's Sites. Dest is zero for an agent.
	Site topo.SiteID
	Dest topo.IP
	// Last is the last router that answers before the destination, if that was reached.
	Last topo.IP
	// Measured is set if the flow has been probed since the fault began.
	Measured bool
}

// Junction is one router, by the address that stands for all of its own. Site is set for a gateway, whose address other sites may use too.
type Junction struct {
	Addr netip.Addr
	Site string
}

// Branch says that some flow goes from one router to the other by way of a fault.
// Any flow that passes both could have been hashed onto that way.
type Branch struct{ From, To Junction }

// routers finds each address's router once.
type routers struct {
	*Shard
	of []Junction
}

func (s *Shard) newRouters() routers { return routers{s, make([]Junction, len(s.topo.Addrs))} }

func (r routers) at(id topo.AddrID) Junction {
	if id != 0 && !r.of[id].Addr.IsValid() {
		r.of[id] = Junction{r.chart.Router(r.topo.Addr(id)), r.topo.Sites[r.topo.Addrs[id].Site].Name}
	}
	return r.of[id]
}

// addEnds lists a flow, unless its path is too old.
func (r routers) addEnds(f *Finding, id topo.FlowID, since clock.Time) (listed bool) {
	flow, probed := &r.topo.Flows[id], r.tally.Flows[id].Newest
	if !r.listed(id) || since.Sub(max(flow.Traced, probed.Time())) > pathLasts {
		return false
	}
	ends := Ends{Site: flow.Site, Measured: probed >= tally.SecondOf(since)}
	if !flow.Guest && !flow.Reflects && !slices.ContainsFunc(r.topo.DestFlows(flow.Dest), func(other topo.FlowID) bool { return r.tally.Flows[other].Peer }) {
		ends.Dest = flow.Tuple.Dst
	}
	if links := flow.Path.Links(); flow.Path.Reached && len(links) > 0 {
		ends.Last = topo.IPOf(r.at(r.topo.Links[links[len(links)-1]].Far).Addr)
	}
	f.Ends = append(f.Ends, ends)
	return true
}

func (s *Shard) siteNames() []string {
	names := make([]string, len(s.topo.Sites))
	for i, site := range s.topo.Sites {
		names[i] = site.Name
	}
	return names
}

// crossing finds the flows that meet the places, and the branches that lead across them. If back is set, it takes the places' links the other way.
func (s *Shard) crossing(f *Finding, places []verdict.Place, back bool, since clock.Time) {
	index, r := s.indexPlaces(places), s.newRouters()
	links, flows := index.byLink, roaring.New()
	if back {
		links = index.byReverse
	}
	for l := range links {
		flows.Or(s.topo.Union(s.topo.LinkFlows(l)))
	}
	if !back && len(index.byPrefix)+len(index.bySite) > 0 {
		for id := range topo.FlowID(len(s.topo.Flows)) {
			index.visit(&s.topo.Flows[id], func(int) { flows.Add(uint32(id)) })
		}
	}
	// Many flows share the stretch around a link.
	var stretches []stretch
	seen := map[stretch]bool{}
	for id := range flowsIn(flows) {
		if !r.addEnds(f, id, since) {
			continue
		}
		path := s.topo.Flows[id].Path.Links()
		for i, l := range path {
			if links[l] == nil {
				continue
			}
			if around := s.stretchAround(path, i); !seen[around] {
				seen[around], stretches = true, append(stretches, around)
			}
		}
	}
	f.Branches, f.Sites = r.branchesOf(stretches), s.siteNames()
}

// stretch holds the addresses of a path before and after one of its links, nearest first.
type stretch struct{ before, after [detourHops]topo.AddrID }

func (s *Shard) stretchAround(path []topo.LinkID, at int) (around stretch) {
	for n := range detourHops {
		if at-n >= 0 {
			around.before[n] = s.topo.Links[path[at-n]].Near
		}
		if at+n < len(path) {
			around.after[n] = s.topo.Links[path[at+n]].Far
		}
	}
	return around
}

func (r routers) branchesOf(stretches []stretch) (branches []Branch) {
	seen := map[Branch]bool{}
	for _, around := range stretches {
		for _, from := range around.before {
			for _, to := range around.after {
				if b := (Branch{r.at(from), r.at(to)}); from != 0 && to != 0 && !seen[b] {
					seen[b], branches = true, append(branches, b)
				}
			}
		}
	}
	return branches
}

// beside finds the flows that pass both ends of a branch.
func (s *Shard) beside(f *Finding, branches []Branch, since clock.Time) {
	const starts, ends = 1, 2
	r, numbers, roles, pairs := s.newRouters(), map[Junction]int32{}, []uint8{0}, map[[2]int32]bool{}
	number := func(router Junction, role uint8) int32 {
		if numbers[router] == 0 {
			numbers[router], roles = int32(len(roles)), append(roles, 0)
		}
		roles[numbers[router]] |= role
		return numbers[router]
	}
	for _, b := range branches {
		pairs[[2]int32{number(b.From, starts), number(b.To, ends)}] = true
	}
	numberOf := make([]int32, len(s.topo.Addrs))
	var from, to [][]topo.FlowID
	for id := topo.AddrID(1); int(id) < len(s.topo.Addrs); id++ {
		numberOf[id] = numbers[r.at(id)]
		for _, l := range s.topo.In(id) {
			if roles[numberOf[id]]&starts != 0 {
				from = append(from, s.topo.LinkFlows(l))
			}
			if roles[numberOf[id]]&ends != 0 {
				to = append(to, s.topo.LinkFlows(l))
			}
		}
	}
	var passed []int32
	for id := range flowsIn(roaring.And(s.topo.Union(from...), s.topo.Union(to...))) {
		passed = passed[:0]
		for _, l := range s.topo.Flows[id].Path.Links() {
			n := numberOf[s.topo.Links[l].Far]
			if n == 0 {
				continue
			}
			if slices.ContainsFunc(passed, func(earlier int32) bool { return pairs[[2]int32{earlier, n}] }) {
				r.addEnds(f, id, since)
				break
			}
			passed = append(passed, n)
		}
	}
	f.Sites = s.siteNames()
}

// endingAt finds the flows whose last router is one of those given.
func (s *Shard) endingAt(f *Finding, lasts []topo.IP, since clock.Time) {
	r, wanted := s.newRouters(), map[topo.IP]bool{}
	for _, last := range lasts {
		wanted[last] = true
	}
	for id := topo.AddrID(1); int(id) < len(s.topo.Addrs); id++ {
		if flows := s.topo.EndingAt(id); len(flows) > 0 && wanted[topo.IPOf(r.at(id).Addr)] {
			for _, flow := range flows {
				r.addEnds(f, flow, since)
			}
		}
	}
}

// Watched returns the watched prefixes that a destination's probes stand for.
func (l *Lists) Watched(dest netip.Addr) []netip.Prefix {
	targets := l.probedAt(dest)
	if len(targets) == 0 {
		return []netip.Prefix{l.Around(dest)}
	}
	prefixes := make([]netip.Prefix, len(targets))
	for i, t := range targets {
		prefixes[i] = t.Prefix.Masked()
	}
	return prefixes
}

// IsListed reports whether just that prefix is on the list of targets.
func (l *Lists) IsListed(prefix netip.Prefix) bool {
	if l.prefixes == nil {
		return false
	}
	around, found := l.prefixes.LookupPrefixLPM(prefix)
	return found && around == prefix
}
