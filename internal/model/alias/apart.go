package alias

import "slices"

const (
	// byChance is how many flows a step may be expected to have, and yet have none.
	byChance = 1
	// surprise is how many flows must be missing beyond chance before their absence counts.
	surprise = 8
	// otherShare of two routers' flows must go where the other's do not. Less is common
	// within one router: a hash that picks the address of a reply may also pick the next hop.
	otherShare = 0.6
	// doubtShare is enough to keep witnesses that are not proven from making a join sure.
	doubtShare = 0.3
	// horizon is how many hops past two addresses are searched for a common router, and horizonWidth how many routers at each.
	horizon, horizonWidth = 2, 64
)

// apart reports whether two groups are shown to be different routers.
func (gs *groups) apart(x, y *group) bool {
	return x != y && gs.ask(gs.parted, x, y, true, func(x, y *group) bool { return gs.plainlyApart(x, y) || otherWays(x, y, otherShare) })
}

func (gs *groups) plainlyApart(x, y *group) bool {
	return otherDistance(x, y) || gs.firmlyApart(x, y)
}

func (gs *groups) firmlyApart(x, y *group) bool {
	return gs.knownApart(x, y) || gs.precedes(x, y) || gs.precedes(y, x) ||
		slices.ContainsFunc(x.twins, func(n node) bool { return gs.of[n] == y })
}

// knownApart takes the operator's word, or a test's.
func (gs *groups) knownApart(x, y *group) bool {
	return x.listed && y.listed || slices.ContainsFunc(x.foes, func(n node) bool { return gs.of[n] == y })
}

func (gs *groups) precedes(x, y *group) bool {
	return slices.ContainsFunc(x.out, func(w way) bool { return gs.of[w.far] == y })
}

// otherDistance reports whether most sites that hear both groups do so over different numbers of hops.
// One site is not enough: its ways back may be of unequal length.
func otherDistance(x, y *group) bool {
	var heardX, heardY, alike SiteSet
	for i := range x.back {
		heardX, heardY, alike = heardX.or(x.back[i]), heardY.or(y.back[i]), alike.or(x.back[i].and(y.back[i]))
	}
	both := heardX.and(heardY).count()
	return both >= 2 && 2*alike.count() < both
}

// otherWays reports whether the sites that cross both groups go on from them to different next hops.
// A router forwards a site's flows alike whichever link they came in by.
func otherWays(x, y *group, share float64) bool {
	common := x.sites.and(y.sites)
	if common == (SiteSet{}) {
		return false
	}
	flowsX, flowsY := x.flowsFrom(common), y.flowsFrom(common)
	fewer := min(flowsX, flowsY)
	var missing, excess float64
	for a, b := range zip(x.out, y.out) {
		var expected float64
		if a == nil {
			expected = b.flowsFrom(common) / flowsY * fewer
		} else if b == nil {
			expected = a.flowsFrom(common) / flowsX * fewer
		}
		missing, excess = missing+expected, excess+max(0, expected-byChance)
	}
	return excess >= surprise && missing > share*fewer
}

// diverge reports whether flows lead on from two groups, to other destinations and no common router nearby. If they do
// meet, the groups may be one router whose addresses have not been joined yet.
func (gs *groups) diverge(x, y *group) bool {
	if x == y || !x.leadsOn() || !y.leadsOn() || x.beyond.overlaps(&y.beyond) {
		return false
	}
	var room [2 * horizon][horizonWidth]*group
	xs, ys := []*group{x}, []*group{y}
	for hop := range horizon {
		xs, ys = gs.after(room[2*hop][:0], xs), gs.after(room[2*hop+1][:0], ys)
		if slices.ContainsFunc(xs, func(z *group) bool { return slices.Contains(ys, z) }) {
			return false
		}
	}
	return true
}

// after fills dst with the groups that come right after any of some.
func (gs *groups) after(dst, some []*group) []*group {
	for _, x := range some {
		for _, w := range x.out {
			if len(dst) == cap(dst) {
				return dst
			}
			if z := gs.of[w.far]; !slices.Contains(dst, z) {
				dst = append(dst, z)
			}
		}
	}
	return dst
}
