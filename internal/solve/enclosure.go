package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// Many faults with no name have passed every test of where they are, but on a stretch that is too long, too full of holes,
// or of unsure direction. Such a fault has a verdict of its own, which lists only that stretch.

const (
	// An enclosure is shown for enclosedFor after a trial last proved it, so no network is paged a minute after its repair.
	enclosedFor = 40 * time.Second
	// One that is no narrower replaces it only after enclosureStands. Trials by other ways in prove other stretches, and must not take turns.
	enclosureStands = 15 * time.Second
)

// An enclosure is a stretch that was shown to hold a fault, and cannot be named.
type enclosure struct {
	verdict.Place
	// Holds are the places whose flows it explains.
	Holds  []place
	Proved clock.Time
	// Doubt is why the fault may lie outside its networks, if it may. It then gives none.
	Doubt verdict.ReasonCode
}

// enclose notes a claim that lacks only narrowness, a sure list of links, or a second witness of its direction.
func (v *view) enclose(c *claim, all []*rival, best *rival) {
	held, b := v.rule, v.bearing
	switch {
	case !v.crowded, !v.Live, v.Symptom != loss, !v.testing(), !v.Dosed, c.Scope == verdict.ScopeRouter:
		return
	case !slices.Contains([]Rule{ruleMostRouters, ruleAllMembers, ruleMapped, ruleDirection}, held):
		return
	case b.outward()-v.luck(b) < v.Outward, b.without < v.Outward-v.Bracket:
		return
	}
	doubted := v.otherAccount(c, all, best) != "" || v.justMoved() || v.mayBeLossyHosts(c) || !v.mapped(c)
	v.rule = held
	if doubted {
		return
	}
	twoWay, directed := v.orient(best, c, b)
	if twoWay {
		c.mirror()
	}
	v.enclosure = &enclosure{Place: c.Place, Holds: c.holds, Proved: v.now}
	switch {
	case !directed:
		v.enclosure.Doubt = noDirection // Where routers hash a flow and its reply alike, any way back can fool siblings.
	case v.sprays(c.along):
		v.enclosure.Doubt = pathsUnsure
	}
}

// touches reports whether an enclosure shares a link or a likely place with a problem's name or enclosure.
func (s *Solver) touches(e *enclosure, p *problem) bool {
	f := &finding{Place: e.Place, Holds: e.Holds}
	if first := p.FirstEnclosure; first != nil {
		return s.overlaps(f, first.Holds, first.Links)
	}
	return s.overlaps(f, p.Holds, p.Links)
}

// mayLieIn reports whether some links may be a problem's, though they share none with it: it has no enclosure, or one of them may be in the other's hole.
func (s *Solver) mayLieIn(links []verdict.Link, p *problem) bool {
	inHole := func(a, b verdict.Link) bool {
		return a.HiddenHops+b.HiddenHops > 0 && (s.sameStart(a, b) || s.kin(a.Far, b.Far))
	}
	return p.FirstEnclosure == nil || anyPair(links, p.FirstEnclosure.Links, inHole)
}

// takeEnclosure has a problem with no name stand for a harm's stretch, if it has one.
func (s *Solver) takeEnclosure(p *problem, h *harm) {
	e, old := h.Enclosure, p.Enclosure
	if e == nil || p.placed() {
		return
	}
	p.FirstEnclosure, p.Retries = cmp.Or(p.FirstEnclosure, e), 0
	if old == nil || s.replaces(e, old) {
		p.Enclosure = e
	}
}

// replaces reports whether an enclosure takes the place of an older one. One in doubt waits until a sure one has lapsed.
func (s *Solver) replaces(e, old *enclosure) bool {
	age := s.Now.Sub(old.Proved)
	if sure := e.Doubt == ""; sure != (old.Doubt == "") {
		return sure || age > enclosedFor
	}
	return age >= enclosureStands || s.spread(e.Links) < s.spread(old.Links)
}

// withEnclosure puts a problem's stretch in the place of all else that f, which may be nil, suspects.
func (s *Solver) withEnclosure(p *problem, f *incident.Finding) *incident.Finding {
	if p.Enclosure == nil || !p.open() {
		return f
	}
	if f == nil {
		f = new(incident.Finding)
	}
	f.Place, f.Reason, f.Candidates = verdict.Place{}, cmp.Or(p.Enclosure.Doubt, verdict.Placed), []verdict.Place{p.Enclosure.Place}
	if s.Now.Sub(p.Enclosure.Proved) > enclosedFor {
		f.Reason = tooWide
	}
	return f
}

// inheritedEnclosure returns that of a published verdict, or nil.
func (s *Solver) inheritedEnclosure(v *verdict.Verdict, proved clock.Time) *enclosure {
	if !v.IsPlaced() {
		return nil
	}
	e := &enclosure{Place: v.Candidates[0], Proved: proved}
	for _, l := range e.Links {
		e.Holds = append(e.Holds, s.placeOf(l))
	}
	return e
}
