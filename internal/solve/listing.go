package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Two findings share a verdict only if one fault could cause both, and the verdict can say where each may lie.
// Claims that merely overlap may be two faults, each in the part that the other lacks, so neither stands in for the other.

// listing returns the links of the incident's verdict with one more finding, and whether that belongs to it.
func (s *Solver) listing(in *problem, t *trial) ([]verdict.Link, bool) {
	f := &t.Finding
	both := s.union(in.Links, f.Links)
	// Links that end alike may start at two addresses of one router that have not been joined.
	sameEnd := func(a, b verdict.Link) bool {
		return a.Far == b.Far && a.HiddenHops == b.HiddenHops && in.Began.meets(t.Began)
	}
	if len(in.Routers)+len(f.Routers) > 0 {
		if s.atRouter(f.Links, in.Routers) || s.atRouter(in.Links, f.Routers) || s.oneRouter(in, t) || len(in.Routers) > 0 && anyPair(s.toOwnAddress(f.forward()), in.Links, sameEnd) {
			return both, true
		}
		return in.Links, anyPair(f.Links, in.Links, s.oneLink)
	}
	if s.twoWaysIn(in, f) {
		both = slices.Concat(in.Links, f.Links) // Their near routers may only seem to be kin.
	}
	narrow := s.spread(both) <= s.params.MaxRouters
	// A claim that seems too wide by itself lists many addresses of one router, which may have more.
	addsNoRouter := func(a, b verdict.Link) bool {
		return plain(b) && (sameEnd(a, b) && !s.oneLink(a, b) || s.spread(in.Links) > s.params.MaxRouters && in.Began.atOnce(t.Began) && s.fork(a, b))
	}
	nested := func(related func(a, b verdict.Link) bool) bool {
		return eachPaired(f.forward(), in.Links, related) || eachPaired(in.forward(), f.Links, related)
	}
	// A new claim often narrows to what the two share.
	waits := s.mayMirror(in, f) || s.Now.Sub(f.At) < 2*s.params.Patience && (t.Problem == "" || t.Problem == in.ID)
	switch {
	case nested(addsNoRouter), narrow && s.twoWaysIn(in, f) && nested(s.oneLink), in.TwoWay && f.TwoWay && narrow && anyPair(f.Links, in.Links, s.meet):
		return both, true
	case narrow && s.twoUplinks(in, f), narrow && (s.mayBeRouterOf(in.Holds, f.forward()) || s.mayBeRouterOf(f.Holds, in.Links)):
		return both, true
	case nested(s.oneLink), waits && anyPair(f.Links, in.Links, s.oneLink):
		return in.Links, true
	case narrow && anyPair(f.Links, in.Links, s.oneLink):
		return both, true
	case narrow && (anyPair(f.Links, in.Links, s.opposite) && !f.TwoWay || anyPair(f.Links, in.Links, s.fork) && (in.Began.atOnce(t.Began) || in.flaps() && in.strikesWith(t.Began))):
		return both, true
	case anyPair(f.Links, in.Links, s.opposite), s.oneRouter(in, t) && anyPair(in.Holds, f.Holds, func(a, b place) bool { return a.Near.IsValid() && s.kin(a.Near, b.Near) }):
		return in.Links, true
	case !anyPair(f.Links, in.Links, s.oneSilence):
		return in.Links, false
	case narrow, s.fan(both):
		return both, true
	case !in.Began.atOnce(t.Began) && t.Began.From != 0 && !anyPair(f.Links, in.Links, sameEnd), s.inStorm(t.Symptom, t.Began):
		return in.Links, false
	case waits, slices.ContainsFunc(both, plain):
		return in.Links, waits
	}
	// One silent router shows between many pairs of its neighbours.
	return both, true
}

// lists reports whether a finding belongs to the incident's verdict.
func (s *Solver) lists(in *problem, t *trial) bool {
	_, fits := s.listing(in, t)
	return fits
}

// mayMirror reports whether one may be just the replies that cross the other: a direction is not known, and they were not traced the same way.
func (s *Solver) mayMirror(in *problem, f *finding) bool {
	sameWay := func(a, b verdict.Link) bool { return s.sameStart(a, b) || s.kin(a.Far, b.Far) }
	return (in.TwoWay || f.TwoWay) && !anyPair(in.forward(), f.forward(), sameWay)
}

func plain(l verdict.Link) bool { return l.HiddenHops == 0 }

func anyPair[T any](some, others []T, related func(a, b T) bool) bool {
	return slices.ContainsFunc(some, func(a T) bool {
		return slices.ContainsFunc(others, func(b T) bool { return related(a, b) })
	})
}

// eachPaired reports whether there are some, and each is related to one of the others.
func eachPaired[T any](some, others []T, related func(a, b T) bool) bool {
	return len(some) > 0 && !slices.ContainsFunc(some, func(a T) bool { return !anyPair([]T{a}, others, related) })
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

// toOwnAddress leaves out the links whose far address is known to answer for several. Other routers lead there too,
// and a router's verdict would not list their links.
func (s *Solver) toOwnAddress(links []verdict.Link) []verdict.Link {
	return slices.DeleteFunc(slices.Clone(links), func(l verdict.Link) bool {
		answers := s.atlas.router(l.Far).Answers
		return answers == seam.ByOneAddress || answers == seam.ByLinkOut
	})
}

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

// oneRouter reports whether a problem and a finding each suspect a whole router, and began in the same seconds.
// That is far likelier one router whose addresses have not been joined than two, and the verdict lists them all.
// In a storm, to begin together says nothing.
func (s *Solver) oneRouter(p *problem, t *trial) bool {
	isRouter := func(o place) bool { return o.Kind == router }
	var routers []netip.Addr
	for _, addr := range slices.Concat(p.Routers, t.Finding.Routers) {
		routers = including(routers, s.atlas.router(addr).Kin)
	}
	return p.Began.atOnce(t.Began) && len(routers) < s.params.MaxRouters && slices.ContainsFunc(p.Holds, isRouter) && slices.ContainsFunc(t.Finding.Holds, isRouter) &&
		!s.inStorm(t.Symptom, t.Began)
}

// mayBeRouterOf reports whether one of some places is a router that one of the links leads out of.
func (s *Solver) mayBeRouterOf(holds []place, links []verdict.Link) bool {
	return slices.ContainsFunc(holds, func(p place) bool {
		return p.Kind == router && slices.ContainsFunc(links, func(l verdict.Link) bool { return s.kin(l.Near, p.Near) })
	})
}

func (s *Solver) sameStart(a, b verdict.Link) bool { return s.kin(a.Near, b.Near) }

// opposite reports whether two links may be the two directions of one.
func (s *Solver) opposite(a, b verdict.Link) bool {
	return s.kin(a.Far, b.Near) && s.kin(a.Near, b.Far) || verdict.Mates(a.Far)[0] == b.Far
}

// meet reports whether two links have a router in common.
func (s *Solver) meet(a, b verdict.Link) bool {
	return s.kin(a.Near, b.Near) || s.kin(a.Far, b.Far) || s.kin(a.Far, b.Near) || s.kin(a.Near, b.Far)
}

// oneSilence reports whether two links may hide the same silent routers.
// Routers that are short of replies bridge most pairs of links, and in a crowd some such pair is always at fault.
func (s *Solver) oneSilence(a, b verdict.Link) bool {
	return !plain(a) && !plain(b) && (s.meet(a, b) || !s.crowded && (s.bridged(a.Near, b.Far) || s.bridged(b.Near, a.Far)))
}

// bridged reports whether traces lead from one router to an address through silent ones.
func (s *Solver) bridged(near, far netip.Addr) bool {
	kin := s.Gauges.idsOf(make([]addrID, 0, usualKin), s.atlas.everyKin(near))
	return slices.ContainsFunc(s.Gauges.into(far).arcs, func(a arc) bool { return a.gap > 0 && slices.Contains(kin, a.other) })
}
