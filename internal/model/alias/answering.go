package alias

import (
	"math"
	"slices"

	"hopscope/internal/model/seam"
)

// markShared finds addresses that follow more than one router, and so say nothing of the hop before.
func (r *resolver) markShared() {
	for far := range r.addrs {
		if !r.shared[far] {
			r.shared[far] = r.followsSeveral(node(far))
		}
	}
}

func (r *resolver) followsSeveral(far node) bool {
	r.nears = r.before(r.nears, far)
	// No flow leaves by the link that it came in on.
	if slices.ContainsFunc(r.sights[far].out, func(w way) bool { return r.of[w.far].visit == r.visits }) {
		return true
	}
	for i := 1; i < len(r.nears); i++ {
		if r.apart(r.nears[0], r.nears[i]) || i > 1 && r.apart(r.nears[i-1], r.nears[i]) {
			return true
		}
	}
	return false
}

// markLinks finds the routers that answer from the link in.
func (r *resolver) markLinks() {
	for x := range r.all {
		proven := len(x.members) > 1 && !r.mostlyShared(x) && r.choosesByWayIn(x)
		for _, n := range x.members {
			r.link[n] = proven && !r.shared[n]
		}
	}
}

func (r *resolver) mostlyShared(x *group) bool {
	shared := 0
	for _, n := range x.members {
		if r.shared[n] {
			shared++
		}
	}
	return 2*shared >= len(x.members)
}

// concentrated is the most of the addresses that chance would give a hop, which it may lead to and still be said to choose them.
const concentrated = 0.6

// choosesByWayIn reports whether a router's address depends on the hop before, for one and the same site.
// If it were that of the link out, a site would meet each address that it knows after any hop.
func (r *resolver) choosesByWayIn(x *group) bool {
	var missing float64
	var ways []way
	r.nears = r.before(r.nears, x.members...)
	for _, near := range r.nears {
		var into way
		met := 0
		ways = r.waysInto(ways, near, x)
		for i := range ways {
			into.add(&ways[i])
		}
		for _, w := range ways {
			met += r.seenBy[w.far].and(into.sites).count()
		}
		known := 0
		for _, n := range x.members {
			known += r.seenBy[n].and(into.sites).count()
		}
		// With few flows and many addresses, most are missed by chance.
		sites := float64(into.sites.count())
		if byLuck := 1 - math.Pow(1-sites/float64(known), float64(into.flows)/sites); float64(met) > concentrated*byLuck*float64(known) {
			continue
		}
		if missing += max(0, float64(into.flows)*float64(known-met)/float64(known)-byChance); missing >= surprise {
			return true
		}
	}
	return false
}

// answering returns how each address is chosen. It judges afresh which are shared.
func (r *resolver) answering() []seam.Answering {
	clear(r.shared)
	r.markShared()
	ways := make([]seam.Answering, len(r.addrs))
	for x := range r.all {
		shared := r.mostlyShared(x)
		for _, n := range x.members {
			switch {
			case r.link[n] && !shared:
				ways[n] = seam.ByLinkIn
			case shared && len(x.members) == 1 && !r.onLink[n]:
				ways[n] = seam.ByOneAddress
			case shared:
				ways[n] = seam.ByLinkOut
			}
		}
	}
	return ways
}
