package solve

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// A delay that began as routes changed may be a longer way. Only a trace can show that, by other hops or by replies that travel
// more or fewer. On any other flow it may as well be a fault, so its verdict stays until the delay ends.

// leastDelay is the least that is harm. A trial's figure falls under it where a balancer sprays probes over unequal ways.
const leastDelay = 3 * time.Millisecond

// settleDetour closes a delay that flows have come to take for their usual way, if they were seen to move.
// They were never timed on that way without it, so nothing shows that it is no fault.
func (s *Solver) settleDetour(p *problem) {
	switch {
	case p.Symptom != delay:
	case s.learning(p):
		p.Stirred = s.stirred(p.Began.At)
	case p.Detour && (!s.uses(ruleUnmoved) || !p.life.OnOldWays()):
		s.takeForUsual(p)
	case s.onLongerWayBack(p):
		s.accept(p)
	}
}

func (p *problem) mayBeLongerWay() bool { return p.Stirred && !p.placed() && !p.wasNamed() }

// An acceptance is a delay that was taken for usual on flows that kept their paths, and so their old round trips.
// Each must be slow for a while to learn it, and those that are seldom probed start late.
type acceptance struct {
	Until  clock.Time
	Excess time.Duration
	// Prefixes are those that it was on, or none if they were too many to list.
	Prefixes []netip.Prefix
}

func (s *Solver) accept(p *problem) {
	s.Accepted = acceptance{Until: s.Now.Add(2 * history), Excess: p.Excess}
	if e := p.verdict().Evidence; e != nil && e.PrefixCount <= len(e.Prefixes) {
		s.Accepted.Prefixes = e.Prefixes
	}
	s.takeForUsual(p)
}

// dropAccepted has trials keep quiet about the flows that have yet to learn an accepted delay.
func (s *Solver) dropAccepted() {
	a := &s.Accepted
	for i := 0; s.Now < a.Until && i < len(s.Trials); i++ {
		h := s.Trials[i].harm
		if h != nil && h.Symptom == delay && (h.Excess-a.Excess).Abs() < a.Excess/4 && (len(a.Prefixes) == 0 || mostlyAmong(h.Reach.Prefixes, a.Prefixes)) {
			s.Trials[i].harm = nil
		}
	}
}

func (s *Solver) takeForUsual(p *problem) {
	s.Detoured = s.Now
	p.life.Close(verdict.LongerRoute, verdict.Closing{At: s.Now})
}

// leftByRepair reports whether a delay is what remains of a far larger one, whose flows took a longer way while it lasted.
func (s *Solver) leftByRepair(h *harm) bool {
	return h.Symptom == delay && !h.Even && !h.Outward && slices.ContainsFunc(s.Problems, func(p *problem) bool {
		return p.life.Phase == incident.Cleared && p.life.Detoured(0, 2*h.Excess)
	})
}

// learning reports whether flows have yet to take a problem's delay for their usual round trip.
func (s *Solver) learning(p *problem) bool {
	return s.Now.Sub(p.Began.At) <= history+2*s.params.Patience
}
