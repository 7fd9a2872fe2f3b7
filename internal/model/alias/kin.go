package alias

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// joinKin goes on from the sure routers, whose names are given, to the likely ones.
func (r *resolver) joinKin(sure []netip.Addr) {
	ways := r.answering()
	for range maxRounds {
		if !r.joinWitnessed(likelyOne) {
			break
		}
		r.markShared()
	}
	for far := range r.addrs {
		for _, w := range r.square(node(far), sure) {
			r.join(r.of[far], r.of[w.far])
		}
	}
	for range maxRounds {
		if !r.joinAbreast(ways) {
			break
		}
		r.markShared()
		r.joinWitnessed(likelyOne)
	}
}

// maxAbreast bounds the work after a router with very many neighbours.
const maxAbreast = 64

// joinAbreast joins addresses that follow the same routers and lead to the same. Those of a router that answers from the link
// out do, and yet may seem apart: its ways back differ in length, and one hash may pick both the address and the next hop.
func (r *resolver) joinAbreast(ways []seam.Answering) (joined bool) {
	for near := range r.addrs {
		out := r.sights[near].out
		out = out[:min(len(out), maxAbreast)]
		for i, a := range out {
			for _, b := range out[:i] {
				x, y := r.of[a.far], r.of[b.far]
				if x != y && r.mayBeLinkOut(a.far) && r.mayBeLinkOut(b.far) && leadToSame(x, y, ways) && r.followSame(a.far, b.far) && !r.firmlyApart(x, y) {
					r.join(x, y)
					joined = true
				}
			}
		}
	}
	return joined
}

func (r *resolver) mayBeLinkOut(n node) bool { return !r.link[n] && len(r.sights[n].twins) == 0 }

// followSame reports whether two addresses both follow the same two routers.
func (r *resolver) followSame(a, b node) bool {
	var first *group
	for _, near := range r.in[a] {
		if _, both := slices.BinarySearch(r.in[b], near); both && first == nil {
			first = r.of[near]
		} else if both && r.of[near] != first {
			return true
		}
	}
	return false
}

// leadToSame passes over the addresses of links out. All the spines of a fabric lead to those.
func leadToSame(x, y *group, ways []seam.Answering) bool {
	for a, b := range zip(x.out, y.out) {
		if a != nil && b != nil && ways[a.far] != seam.ByLinkOut {
			return true
		}
	}
	return false
}

// likelyOne reports whether one witness is enough for kin: it is unless both groups mostly lead elsewhere.
func likelyOne(x, y *group) bool {
	common := x.sites.and(y.sites)
	var sharedX, sharedY float64
	for a, b := range zip(x.out, y.out) {
		if a != nil && b != nil {
			sharedX, sharedY = sharedX+a.flowsFrom(common), sharedY+b.flowsFrom(common)
		}
	}
	return common == (SiteSet{}) || 2*sharedX > x.flowsFrom(common) || 2*sharedY > y.flowsFrom(common)
}

// square returns all the next hops of the branches before an address, if each branch leads to as many addresses
// as there are branches. That is how they meet at a router that answers from the link out. Its next hops
// do not join those addresses, since on Linux the hash that picks the address also picks the next hop.
func (r *resolver) square(far node, sure []netip.Addr) []way {
	branches := r.in[far]
	if len(branches) < 2 || r.link[far] {
		return nil
	}
	var fars []way
	for i, n := range branches {
		if len(r.sights[n].out) > len(branches) || slices.ContainsFunc(branches[:i], func(m node) bool { return sure[m] == sure[n] }) {
			return nil
		}
		if len(r.sights[n].out) == len(branches) {
			fars = r.sights[n].out
		}
	}
	for _, w := range fars {
		x, ways := r.of[w.far], len(r.in[w.far])
		other := func(v way) bool { return r.of[v.far] != x && (x.hosts || r.plainlyApart(x, r.of[v.far])) }
		if ways > len(branches) || 2*ways <= len(branches) || slices.ContainsFunc(fars, other) {
			return nil
		}
	}
	// Branches from several routers look the same as the links into one router, which is the more common.
	if r.nears = r.before(r.nears, branches...); len(r.nears) != 1 {
		return nil
	}
	return fars
}
