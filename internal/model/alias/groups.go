package alias

import (
	"cmp"
	"iter"
	"slices"
)

// group is some addresses taken for one router, with all that was seen of them.
type group struct {
	members []node
	sight
	// listed is set if it holds a line of the operator's list.
	listed bool
	// visit is scratch space for before.
	visit int
}

// leadsOn reports whether anything is known of where flows go from the group.
func (x *group) leadsOn() bool { return x.flows >= 2 || x.hosts }

func (x *group) flowsFrom(sites SiteSet) (flows float64) {
	for i := range x.out {
		flows += x.out[i].flowsFrom(sites)
	}
	return flows
}

// groups divides a graph's addresses into routers.
type groups struct {
	*graph
	of     []*group
	visits int
	// parted remembers apart. It depends on nothing but its two groups.
	parted answers
	// credit is what comparisons of wide groups may yet cost.
	credit int
}

// waysInto returns the ways from one group to another.
func (gs *groups) waysInto(ways []way, x, y *group) []way {
	if len(x.out) <= len(y.members) {
		return slices.DeleteFunc(append(ways[:0], x.out...), func(w way) bool { return gs.of[w.far] != y })
	}
	ways = ways[:0]
	for _, n := range y.members {
		if i, found := slices.BinarySearchFunc(x.out, n, func(w way, n node) int { return cmp.Compare(w.far, n) }); found {
			ways = append(ways, x.out[i])
		}
	}
	return ways
}

// newGroups has each address stand alone.
func newGroups(g *graph) *groups {
	gs, all := &groups{graph: g, of: make([]*group, len(g.addrs)), parted: answers{}, credit: leastCredit + creditPerSight*len(g.addrs)}, make([]group, len(g.addrs))
	for n := range all {
		all[n] = group{members: []node{node(n)}, sight: g.sights[n]}
		gs.of[n] = &all[n]
	}
	return gs
}

// all yields each group once.
func (gs *groups) all(yield func(*group) bool) {
	for n, x := range gs.of {
		if x.members[0] == node(n) && !yield(x) {
			return
		}
	}
}

// join makes two groups one, and returns it.
func (gs *groups) join(x, y *group) *group {
	if x == y {
		return x
	}
	if len(x.members) < len(y.members) {
		x, y = y, x
	}
	for _, n := range y.members {
		gs.of[n] = x
	}
	out := make([]way, 0, max(len(x.out), len(y.out)))
	for a, b := range zip(x.out, y.out) {
		w := *cmp.Or(a, b)
		if a != nil && b != nil {
			w.add(b)
		}
		out = append(out, w)
	}
	x.members, x.out, x.flows, x.sites = append(x.members, y.members...), out, x.flows+y.flows, x.sites.or(y.sites)
	x.hosts, x.listed, x.twins = x.hosts || y.hosts, x.listed || y.listed, slices.Concat(x.twins, y.twins)
	x.foes = slices.Concat(x.foes, y.foes)
	x.beyond.Merge(y.beyond)
	for i := range x.back {
		x.back[i] = x.back[i].or(y.back[i])
	}
	return x
}

// zip yields each next hop of either list, with nil for the list that lacks it.
func zip(a, b []way) iter.Seq2[*way, *way] {
	return func(yield func(*way, *way) bool) {
		for i, j := 0, 0; i < len(a) || j < len(b); {
			var x, y *way
			switch {
			case j == len(b) || i < len(a) && a[i].far < b[j].far:
				x, i = &a[i], i+1
			case i == len(a) || b[j].far < a[i].far:
				y, j = &b[j], j+1
			default:
				x, y, i, j = &a[i], &b[j], i+1, j+1
			}
			if !yield(x, y) {
				return
			}
		}
	}
}

// before fills dst with the groups that flows came from to any of some addresses, the busiest first.
func (gs *groups) before(dst []*group, fars ...node) []*group {
	gs.visits++
	dst = dst[:0]
	for _, far := range fars {
		for _, near := range gs.in[far] {
			if x := gs.of[near]; x.visit != gs.visits {
				x.visit, dst = gs.visits, append(dst, x)
			}
		}
	}
	slices.SortStableFunc(dst, func(x, y *group) int { return cmp.Compare(y.flows, x.flows) })
	return dst
}
