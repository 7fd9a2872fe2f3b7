package solve

import "hopscope/internal/model/seam"

// A quiet finding gets no verdict, so it must not take one away. A trial that comes late finds the fault
// in its flows' past, and takes it for a target that was always lossy. The verdict is then left to its vigils.

// wereWell reports whether flows are known to have been well before their loss.
func (v *view) wereWell(before count) bool {
	return v.Symptom == loss && v.Live && before.versus(v.base, v.over(0.7*v.p)) >= v.Margin
}

// hushed reports whether the findings that explain most of a harm's flows get no verdict, though the harm is news.
func (s *Solver) hushed(h *harm, flows []*seam.Flow) bool {
	if h.Symptom != loss || h.Recorded {
		return false
	}
	return s.onlyFound(flows, func(t *trial) bool {
		return t.Finding.Undosed || t.Finding.Quiet && h.News && !t.foundSickAgent() || t.belies(h)
	})
}

// heed has a vigil follow its flows in spite of such findings.
func (s *Solver) heed(g *vigil) {
	was := g.Hushed
	g.Hushed, g.Dark = s.hushed(&g.Harm, g.flows()), s.darkAgents(&g.Harm)
	g.Taken = g.Taken && (was || !g.Hushed)
}
