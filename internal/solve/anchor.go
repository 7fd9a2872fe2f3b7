package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A claim can walk: it widens to take in a new fault on the same flows, and then narrows to that one alone.
// Each step overlaps the last, so an id goes by the place that has stood, and not by the latest claim.

// The rules of identity.
const (
	ruleOwnHarm       Rule = "own-harm"
	ruleEchoOfBursts  Rule = "echo-of-bursts"
	ruleLaterRise     Rule = "later-rise"
	ruleAnchor        Rule = "anchor"
	ruleOwnTrial      Rule = "own-trial"
	ruleOneEvent      Rule = "one-event"
	ruleSpells        Rule = "spells"
	ruleSameSuspects  Rule = "same-suspects"
	ruleMergeHoldDown Rule = "merge-hold-down"
)

func (s *Solver) uses(r Rule) bool { return !slices.Contains(s.params.study.Off, r) }

// A first name is the anchor after anchoredAfter. One that is wider takes its place after reanchoredAfter.
const anchoredAfter, reanchoredAfter = 15 * time.Second, time.Minute

// An anchor is the place that an id stands for, as it was when it was last Proved.
type anchor struct {
	verdict.Place
	Holds  []place
	TwoWay bool
	Rate   float64
	Excess time.Duration
	Proved clock.Time
	// Grew is when its flows became much later than Excess, if they are.
	Grew clock.Time
	// Groups names its witnesses.
	Groups []uint32
}

// asLargeAs reports whether a finding hurts about as much as the anchor did, and not as much as two faults would.
func (a *anchor) asLargeAs(t *trial) bool {
	if t.Symptom == delay {
		return 2*t.Excess < 3*a.Excess
	}
	return t.Finding.Rate < min(0.9, 1.5*a.Rate)
}

// anchor moves a problem's anchor to its present claim if that has stood, and otherwise keeps the anchor's witnesses.
func (s *Solver) anchor(p *problem) {
	if len(p.found) == 0 || !p.open() || p.found[0].Finding.Doubt != "" {
		return
	}
	claim, old, v := p.claim(), p.Anchor, p.verdict()
	if v.State != verdict.Named || !s.inside(claim.Links, v.Links) && len(claim.Routers) == 0 {
		p.Moved = s.Now
	}
	if p.Rate > 2*p.Least && p.Least > 0 && old != nil {
		p.Worsened, p.Least = s.Now, p.Rate
	} else if p.Least == 0 || old == nil || p.Rate < p.Least {
		p.Least = p.Rate
	}
	switch stood := s.Now.Sub(p.Moved); {
	case old == nil && stood < anchoredAfter, old != nil && len(old.Routers) > 0 && len(claim.Routers) == 0:
		return
	case old != nil && stood < reanchoredAfter && !s.inside(claim.Links, old.Links) && len(claim.Routers) == 0:
		for _, t := range p.found {
			if slices.Contains(old.Groups, t.Group) && !s.inside(t.Finding.Links, old.Links) {
				t.Group = 0
			}
		}
		return
	}
	a := &anchor{Place: claim, TwoWay: p.TwoWay, Rate: p.Rate, Excess: p.Excess, Proved: p.found[0].Finding.Measured}
	a.holdSize(old, s.Now)
	for _, t := range p.found {
		a.Holds, a.Groups = append(a.Holds, t.Finding.Holds...), append(a.Groups, t.Group)
	}
	if p.Anchor = a; old != nil && !s.inside(claim.Links, old.Links) && p.life.Has(a.Groups[0]) {
		p.life.Keep(func(id uint32, _ bool, _ []*seam.Flow) bool {
			return slices.Contains(a.Groups, id) || !slices.Contains(old.Groups, id)
		})
	}
}

// holdSize keeps a delay's size until a larger one has stood at the place. What was added may be another link's.
func (a *anchor) holdSize(old *anchor, now clock.Time) {
	if old != nil && old.Excess > 0 && 2*a.Excess >= 3*old.Excess && now.Sub(cmp.Or(old.Grew, now)) < reanchoredAfter {
		a.Excess, a.Grew = old.Excess, cmp.Or(old.Grew, now)
	}
}

// ownDelay returns a problem's delay, less that of an open one which it has come on top of.
func (s *Solver) ownDelay(p *problem) time.Duration {
	if under := s.problem(p.Over); under != nil && under.open() && under.Anchor != nil && 2*p.Excess >= 3*under.Anchor.Excess {
		return p.Excess - under.Anchor.Excess
	}
	return p.Excess
}

// inside reports whether all of some links are among others.
func (s *Solver) inside(some, all []verdict.Link) bool {
	return !slices.ContainsFunc(some, func(l verdict.Link) bool { return !anyPair([]verdict.Link{l}, all, s.sameAsShown) })
}

// revert takes a problem back to its anchor, once the claim of one of its trials has walked off to another fault.
func (s *Solver) revert(p *problem, t *trial) {
	a := p.Anchor
	if a == nil || !p.open() {
		return
	}
	p.Holds, p.Links, p.Routers, p.TwoWay, p.Rate, p.Excess = a.Holds, a.Links, a.Routers, a.TwoWay, a.Rate, a.Excess
	if p.life.Revert(a.Place, a.Proved); len(p.life.Groups) > 1 && !slices.Contains(a.Groups, t.Group) {
		p.life.Keep(func(id uint32, _ bool, _ []*seam.Flow) bool { return id != t.Group })
	}
}

// after returns when a finding began that has left the problem. If its flows have suffered since the problem began, they do not show that.
func (p *problem) after(t *trial) period {
	if a := p.Anchor; a != nil && t.Joined != 0 && t.Began.At <= p.Began.To {
		return period{At: a.Proved, To: t.Looked}
	}
	return t.Began
}
