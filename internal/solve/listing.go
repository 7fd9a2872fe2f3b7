package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Two findings share a verdict only if one fault could cause both, and the verdict can say where each may lie.

// listing returns the links of the incident's verdict with one more finding, and whether that belongs to it.
func (s *Solver) listing(in *problem, t *trial) ([]verdict.Link, bool) {
	f := &t.Finding
	both := s.union(in.Links, f.Links)
	if len(in.Routers)+len(f.Routers) > 0 {
		if s.atRouter(f.Links, in.Routers) || s.atRouter(in.Links, f.Routers) {
			return both, true
		}
		return in.Links, anyPair(f.Links, in.Links, s.oneLink)
	}
	narrow := s.spread(both) <= s.params.MaxRouters
	// Where neither knows the direction, either may be just the replies that cross the other.
	if in.TwoWay && f.TwoWay && narrow && anyPair(f.Links, in.Links, s.meet) {
		return both, true
	}
	switch {
	case narrow && s.twoUplinks(in, f):
		return both, true
	case anyPair(f.Links, in.Links, s.oneLink):
		return in.Links, true
	case narrow && (anyPair(f.Links, in.Links, s.opposite) && !f.TwoWay || anyPair(f.Links, in.Links, s.fork) && in.Began.atOnce(t.Began)):
		return both, true
	case anyPair(f.Links, in.Links, s.opposite):
		return in.Links, true
	case !anyPair(f.Links, in.Links, s.oneSilence):
		return in.Links, false
	case narrow, s.fan(both):
		return both, true
	case !in.Began.atOnce(t.Began):
		return in.Links, false
	case in.TwoWay, f.TwoWay, slices.ContainsFunc(in.Links, plain):
		return in.Links, true
	}
	// One silent router shows between many pairs of its neighbours.
	return slices.DeleteFunc(both, plain), true
}

func plain(l verdict.Link) bool { return l.HiddenHops == 0 }

func anyPair[T any](some, others []T, related func(a, b T) bool) bool {
	return slices.ContainsFunc(some, func(a T) bool {
		return slices.ContainsFunc(others, func(b T) bool { return related(a, b) })
	})
}

func (s *Solver) union(links, more []verdict.Link) []verdict.Link {
	links = slices.Clone(links)
	for _, l := range more {
		if !slices.ContainsFunc(links, func(had verdict.Link) bool { return s.alike(had, l) }) {
			links = append(links, l)
		}
	}
	return links
}

// spread counts the routers that some links may lie at. A link's two directions hide the same ones.
func (s *Solver) spread(links []verdict.Link) int {
	var ends []netip.Addr
	hidden := 0
	for i, l := range links {
		ends = including(including(ends, s.atlas.router(l.Near).ID), s.atlas.router(l.Far).ID)
		if !anyPair(links[i:i+1], links[:i], s.opposite) {
			hidden += l.HiddenHops
		}
	}
	return len(ends) + hidden
}

// fan reports whether all links lead through silence from one router, or to one.
func (s *Solver) fan(links []verdict.Link) bool {
	all := func(end func(verdict.Link) netip.Addr) bool {
		return !slices.ContainsFunc(links, func(l verdict.Link) bool { return plain(l) || !s.kin(end(l), end(links[0])) })
	}
	return all(func(l verdict.Link) netip.Addr { return l.Near }) || all(func(l verdict.Link) netip.Addr { return l.Far })
}

func (s *Solver) kin(a, b netip.Addr) bool { return s.atlas.router(a).Kin == s.atlas.router(b).Kin }

// alike reports whether two links join the same routers, perhaps by other addresses.
func (s *Solver) alike(a, b verdict.Link) bool {
	return s.atlas.sameLink(a, b) || a.Near == b.Near && s.kin(a.Far, b.Far) || a.Far == b.Far && s.kin(a.Near, b.Near)
}

// oneLink reports whether two links may be one, by the way that their far router answers.
func (s *Solver) oneLink(a, b verdict.Link) bool {
	near, answers := s.kin(a.Near, b.Near), s.atlas.router(a.Far).Answers
	if !plain(a) && !plain(b) {
		return near && s.kin(a.Far, b.Far)
	}
	return s.atlas.sameLink(a, b) || near && s.kin(a.Far, b.Far) && answers == seam.ByLinkOut ||
		a.Far == b.Far && (answers == seam.ByLinkIn || answers == seam.Unknown)
}

// fork reports whether two links with one end in common may have the other too, under addresses that have not been joined.
func (s *Solver) fork(a, b verdict.Link) bool {
	shifts := func(addr netip.Addr) bool {
		answers := s.atlas.router(addr).Answers
		return answers == seam.ByLinkOut || answers == seam.Unknown
	}
	return a.HiddenHops == b.HiddenHops && (s.kin(a.Near, b.Near) && shifts(a.Far) && shifts(b.Far) || s.kin(a.Far, b.Far) && shifts(a.Near) && shifts(b.Near))
}

// atRouter reports whether any of the links touches a router.
func (s *Solver) atRouter(links []verdict.Link, router []netip.Addr) bool {
	return slices.ContainsFunc(router, func(addr netip.Addr) bool {
		return slices.ContainsFunc(links, func(l verdict.Link) bool { return s.kin(l.Near, addr) || s.kin(l.Far, addr) })
	})
}

// opposite reports whether two links may be the two directions of one.
func (s *Solver) opposite(a, b verdict.Link) bool {
	return s.kin(a.Far, b.Near) && s.kin(a.Near, b.Far) || verdict.Mates(a.Far)[0] == b.Far
}

// meet reports whether two links have a router in common.
func (s *Solver) meet(a, b verdict.Link) bool {
	return s.kin(a.Near, b.Near) || s.kin(a.Far, b.Far) || s.kin(a.Far, b.Near) || s.kin(a.Near, b.Far)
}

// oneSilence reports whether two links may hide the same silent routers.
func (s *Solver) oneSilence(a, b verdict.Link) bool {
	return !plain(a) && !plain(b) && (s.meet(a, b) || s.bridged(a.Near, b.Far) || s.bridged(b.Near, a.Far))
}

// bridged reports whether traces lead from one router to an address through silent ones.
func (s *Solver) bridged(near, far netip.Addr) bool {
	return slices.ContainsFunc(s.Gauges.into[far], func(l *lane) bool { return l.Step.Gap > 0 && s.kin(l.Step.Near, near) })
}
