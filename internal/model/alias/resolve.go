// Package alias works out which addresses are one router's, and how each router picks the address that it answers from.
//
// An address that stands for one link is a witness: all that comes right before it, and the other end of
// its /31, is one router. But a router may answer from one address, or from the link out, and
// a tunnel may hide it. So a sure join takes a witness that is proven, or two on different routers.
package alias

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// maxRounds bounds a search in which each join may allow the next.
const maxRounds = 12

type resolver struct {
	*groups
	// These run beside the addresses. A shared one follows several routers, and a link is proven to follow one.
	// onLink marks those in a block that numbers links in pairs.
	shared, link, onLink []bool
	mates                []node
	// known is the same for addresses that the operator or a test has joined.
	known []node
	// nears is scratch space.
	nears []*group
}

// Result is what is known of routers, and the tests that would tell more.
type Result struct {
	// Routers leaves out the addresses of which nothing is known.
	Routers   map[netip.Addr]seam.Router
	Questions []Question
}

// Resolve works out the router of each address in the views. Each line of listed
// is one router, whatever the views say. A router keeps the ids that it had in before, which may be nil.
func Resolve(views []*View, listed [][]netip.Addr, before map[netip.Addr]seam.Router) Result {
	g := newGraph(views)
	n := len(g.addrs)
	r := &resolver{shared: make([]bool, n), link: make([]bool, n), onLink: make([]bool, n), mates: slices.Repeat([]node{noMate}, n)}
	r.known = make([]node, n)
	// Some addresses prove shared only once they have served as witnesses, so the first groups are thrown away.
	r.start(g, listed)
	r.settle()
	r.trustMates()
	r.settle()
	r.start(g, listed)
	r.settle()

	ids := r.names(before, func(old seam.Router) netip.Addr { return old.ID })
	r.joinKin(ids)
	// Ways of answering come last, since an address seems shared while the router before it lies in pieces.
	ways, kin := r.answering(), r.names(before, func(old seam.Router) netip.Addr { return old.Kin })
	routers := make(map[netip.Addr]seam.Router, n)
	for n, addr := range g.addrs {
		if len(r.of[n].members) > 1 || ways[n] != seam.Unknown {
			routers[addr] = seam.Router{ID: ids[n], Kin: kin[n], Answers: ways[n]}
		}
	}
	return Result{routers, r.questions(ids)}
}

// start joins only what is listed or tested, and what is next to one host.
func (r *resolver) start(g *graph, listed [][]netip.Addr) {
	r.groups = newGroups(g)
	for _, line := range listed {
		var x *group
		for _, addr := range line {
			if n, seen := g.find(addr); seen && x == nil {
				x, r.of[n].listed = r.of[n], true
			} else if seen {
				x = r.join(x, r.of[n])
			}
		}
	}
	r.joinTested()
	for _, home := range g.homes {
		for _, n := range home[1:] {
			if x, y := r.of[home[0]], r.of[n]; !r.apart(x, y) {
				r.join(x, y)
			}
		}
	}
}

// settle makes every sure join.
func (r *resolver) settle() {
	for range maxRounds {
		r.markShared()
		r.markLinks()
		if !r.joinWitnessed(r.surelyOne) {
			return
		}
	}
}

// joinWitnessed joins the groups that one witness puts together, where enough says so and nothing says otherwise.
func (r *resolver) joinWitnessed(enough func(x, y *group) bool) (joined bool) {
	said := answers{}
	for far, mate := range r.mates {
		if r.shared[far] || len(r.in[far]) == 0 {
			continue
		}
		if r.nears = r.before(r.nears, node(far)); mate != noMate && !slices.Contains(r.nears, r.of[mate]) {
			r.nears = append(r.nears, r.of[mate])
		}
		x := r.nears[0]
		for _, y := range r.nears[1:] {
			if r.ask(said, x, y, false, enough) && !r.apart(x, y) {
				x, joined = r.join(x, y), true
			}
		}
	}
	return joined
}

// surelyOne looks for a proven witness that two groups are one router, or for two independent ones.
func (r *resolver) surelyOne(x, y *group) bool {
	var first, last *group
	two := false
	for a, b := range zip(x.out, y.out) {
		var far node
		switch {
		case a != nil && (b != nil || r.faces(y, a.far)):
			far = a.far
		case b != nil && r.faces(x, b.far):
			far = b.far
		default:
			continue
		}
		switch z := r.of[far]; {
		case r.shared[far]:
		case r.link[far]:
			return true
		case first == nil || !first.leadsOn():
			first = z
		case z != last && !two:
			if last = z; r.diverge(first, z) {
				two = true
			}
		}
	}
	return two && !otherWays(x, y, doubtShare)
}

// names gives each address its group's name: the member that named most of it before, or else the lowest.
func (r *resolver) names(before map[netip.Addr]seam.Router, name func(seam.Router) netip.Addr) []netip.Addr {
	names, votes := make([]netip.Addr, len(r.addrs)), make([]int, len(r.addrs))
	for n, addr := range r.addrs {
		if old, ok := r.find(name(before[addr])); ok && r.of[old] == r.of[n] {
			votes[old]++
		}
	}
	for x := range r.all {
		best := x.members[0]
		for _, n := range x.members {
			if votes[n] > votes[best] || votes[n] == votes[best] && n < best {
				best = n
			}
		}
		for _, n := range x.members {
			names[n] = r.addrs[best]
		}
	}
	return names
}
