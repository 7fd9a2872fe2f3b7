package solve

import (
	"slices"

	"hopscope/internal/model/seam"
)

// With a few faults, what begins together or looks alike is one fault, and must page once. In a crowd something has always
// just begun, so that would pass an id from fault to fault. There only a place or the same flows tie harm to an id.
// See journal/one-fault-one-verdict.md.

// crowdFaults listed names make a crowd. With fewer, harm that has no name seldom shares its verdict with another fault.
const crowdFaults = 6

const ruleCrowd Rule = "crowd"

func (s *Solver) inCrowd() bool {
	named := 0
	for _, p := range s.Problems {
		if p.InNetwork {
			named++
		}
	}
	return named >= crowdFaults && s.uses(ruleCrowd)
}

// goesByPlace reports whether a finding needs tieByPlace to join a problem.
func (s *Solver) goesByPlace(t *trial, p *problem) bool {
	return p.Enclosure != nil || s.crowded && !p.placed() && t.Finding.Kind == inNetwork && len(p.life.Groups) > 0
}

// tieByPlace is for a problem that has had no name.
func (s *Solver) tieByPlace(t *trial, p *problem) tie {
	f := &t.Finding
	e := p.FirstEnclosure
	switch {
	case f.Kind != inNetwork:
		return untied
	case e != nil && s.overlaps(f, e.Holds, e.Links) && (p.open() || alikeInSize(p, t)):
		return byPlace
	case p.open() && alikeInSize(p, t) && !p.olderThan(t.Began) && s.mayLieIn(f.Links, p) && p.life.First(s.crossesAny(f.Holds)):
		return byWitnesses
	}
	return untied
}

func (s *Solver) crossesAny(places []place) func(*seam.Flow) bool {
	return func(f *seam.Flow) bool { return s.acrossAny(f, places) }
}

// mayTake reports whether a harm may be a problem's, as far as their enclosures tell.
func (s *Solver) mayTake(p *problem, h *harm) bool {
	e := h.Enclosure
	switch {
	case e == nil && p.Enclosure == nil:
		return true
	case !p.hurtsLike(h):
		return false
	case e == nil:
		return p.open() && p.couldCause(h.Rate, h.Excess) && h.mostly(s.crossesAny(p.Enclosure.Holds))
	case s.touches(e, p):
		return p.open() || p.verdict().Closed == nil && h.Seen > p.life.LastHurt.Add(s.params.Patience)
	case !p.open(), p.placed(), p.wasNamed(), p.olderThan(h.Began), !s.mayLieIn(e.Links, p):
		return false
	}
	// Other harm under the id would be left with no verdict that lists it.
	crosses := s.crossesAny(e.Holds)
	elsewhere := func(o *harm) bool { return !o.mostly(crosses) }
	return p.life.Every(crosses) && !slices.ContainsFunc(p.Harms, elsewhere)
}

// homeByPlace returns the problem that a harm belongs to by its enclosure or by theirs, or nil. Among several it is the harm's own.
func (s *Solver) homeByPlace(h *harm, own *problem) *problem {
	fits := func(p *problem) bool {
		// A long stretch may hold a name and another fault. Then many of its flows suffer that avoid the name.
		named := h.Enclosure != nil && p.placed() && p.open() && h.mostly(s.crossesAny(p.Holds))
		return (p.Enclosure != nil || named) && s.mayTake(p, h)
	}
	if own != nil && fits(own) {
		return own
	}
	return first(s.Problems, fits)
}

// moveHarm gives a harm to the problem that its place calls for, and reports whether any enclosure had a say.
// Its witnesses leave the problem that it had, which is merged if they were its last.
func (s *Solver) moveHarm(t *trial, h *harm, own *problem) bool {
	home := s.homeByPlace(h, own)
	if home == nil && (own == nil || s.mayTake(own, h)) {
		return false
	}
	if home == nil || !home.proved() {
		home = s.host(h, home)
	}
	if home == nil {
		return true
	}
	if !home.proved() {
		s.takeHarm(home, t, h)
	}
	if own != nil && own.Enclosure == nil {
		s.release(own, h.group(), home)
	}
	return true
}
