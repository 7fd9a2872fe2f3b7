package alias

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/base/table"
)

// node is an address, by its rank among all that were seen.
type node = int32

// way is the flows that go on to one next hop.
type way struct {
	far   node
	flows uint32
	sites SiteSet
}

func (w *way) add(other *way) { w.flows, w.sites = w.flows+other.flows, w.sites.or(other.sites) }

// flowsFrom estimates the flows of some sites, as if each site had as many.
func (w *way) flowsFrom(sites SiteSet) float64 {
	return float64(w.flows) * float64(w.sites.and(sites).count()) / float64(w.sites.count())
}

// sight is what was seen of one address, or of several.
type sight struct {
	// out rises by next hop. flows and sites are its sums.
	out    []way
	flows  uint32
	sites  SiteSet
	back   Distances
	beyond Sample
	// hosts is set if some host is next to it.
	hosts bool
	// twins are the addresses that findTwins sets against it, and foes those that a test does.
	twins, foes []node
}

// graph is the sum of some views. It does not depend on their order.
type graph struct {
	addrs []netip.Addr
	// index holds nodes plus 1.
	index  table.ByAddr[node]
	sights []sight
	// in lists the addresses before each, and seenBy the sites that have it in a step.
	in     [][]node
	seenBy []SiteSet
	// homes holds the sets of addresses that are next to one host.
	homes [][]node
	// sites names the members of a SiteSet.
	sites []string
	findings
}

func (g *graph) find(addr netip.Addr) (n node, seen bool) {
	n = g.index.Get(addr) - 1
	return max(n, 0), n >= 0
}

// hosts lists the addresses that are next to each host.
type hosts struct {
	// first holds the earliest, plus 1. Few hosts have another, and only those are in all.
	first table.ByAddr[node]
	all   map[netip.Addr][]node
}

func (h *hosts) add(host netip.Addr, n node) {
	switch first := h.first.Get(host) - 1; {
	case first < 0:
		h.first.Set(host, n+1)
	case first == n:
	case h.all[host] == nil:
		h.all[host] = []node{first, n}
	case !slices.Contains(h.all[host], n):
		h.all[host] = append(h.all[host], n)
	}
}

func newGraph(views []*View) *graph {
	g := new(graph)
	var sites []string
	for _, v := range views {
		sites = append(sites, v.Sites...)
		for i := range v.Addrs {
			if addr := v.Addrs[i].Addr; g.index.Get(addr) == 0 {
				g.index.Set(addr, 1)
				g.addrs = append(g.addrs, addr)
			}
		}
	}
	slices.Sort(sites)
	sites = slices.Compact(sites)
	slices.SortFunc(g.addrs, netip.Addr.Compare)
	for n, addr := range g.addrs {
		g.index.Set(addr, node(n+1))
	}
	g.sights, g.in, g.seenBy = make([]sight, len(g.addrs)), make([][]node, len(g.addrs)), make([]SiteSet, len(g.addrs))
	homes := &hosts{all: map[netip.Addr][]node{}}
	for _, v := range views {
		g.add(v, sites, homes)
	}
	for near := range g.sights {
		s := &g.sights[near]
		s.out = pooled(s.out)
		for _, w := range s.out {
			s.flows, s.sites = s.flows+w.flows, s.sites.or(w.sites)
			g.in[w.far], g.seenBy[w.far] = append(g.in[w.far], node(near)), g.seenBy[w.far].or(w.sites)
		}
		g.seenBy[near] = g.seenBy[near].or(s.sites)
	}
	for host, home := range homes.all {
		// A router that is probed as a target has many routers before it.
		if _, router := g.find(host); !router {
			slices.Sort(home)
			g.homes = append(g.homes, home)
		}
	}
	slices.SortFunc(g.homes, slices.Compare)
	g.homes = slices.CompactFunc(g.homes, slices.Equal)
	g.sites = sites
	g.findTwins()
	g.addTests(views)
	return g
}

// add takes in a view, given the names of all views' sites in order.
func (g *graph) add(v *View, sites []string, homes *hosts) {
	var numbers [maxSites]SiteSet
	for i, name := range v.Sites {
		number, _ := slices.BinarySearch(sites, name)
		numbers[i%maxSites].Add(number)
	}
	renumber := func(theirs SiteSet) (ours SiteSet) {
		for site := range theirs.all {
			ours = ours.or(numbers[site])
		}
		return ours
	}
	nodes := make([]node, len(v.Addrs))
	for i := range v.Addrs {
		a := &v.Addrs[i]
		nodes[i], _ = g.find(a.Addr)
		s := &g.sights[nodes[i]]
		s.beyond.Merge(a.Beyond)
		for hops, set := range a.Back {
			s.back[hops] = s.back[hops].or(renumber(set))
		}
		for _, host := range a.Hosts {
			s.hosts = true
			homes.add(host, nodes[i])
		}
	}
	for _, s := range v.Steps {
		near, w := nodes[s.Near], way{nodes[s.Far], s.Flows, renumber(s.Sites)}
		if near != w.far && w.flows > 0 && w.sites != (SiteSet{}) {
			g.sights[near].out = append(g.sights[near].out, w)
		}
	}
}

// pooled sorts ways, and adds up those to one next hop.
func pooled(ways []way) []way {
	slices.SortFunc(ways, func(a, b way) int { return cmp.Compare(a.far, b.far) })
	sums := ways[:0]
	for i := range ways {
		if last := len(sums) - 1; last >= 0 && sums[last].far == ways[i].far {
			sums[last].add(&ways[i])
		} else {
			sums = append(sums, ways[i])
		}
	}
	return sums
}
