package solve

import "hopscope/internal/model/seam"

// A named fault takes its flows out of every later panel. Harm with no name cannot, or it would hide its own place.
// But its flows say nothing of when a fault elsewhere began, or of whether that has ended.

// A shadow is a place all of whose flows suffer under a verdict that has no name.
type shadow struct {
	symptom
	problem *problem
	across  seam.Draw
}

func (s *Solver) shadows() *index[shadow] {
	shadows := newIndex[shadow]()
	for _, p := range s.Problems {
		if p.placed() || !p.open() || !p.Wide || p.verdict().OutOfSight() {
			continue
		}
		for _, h := range p.Harms {
			if (h.Even || h.Adrift) && h.Place.Kind <= stub {
				across := s.atlas.selector(h.Place)
				shadows.add(across, shadow{p.Symptom, p, across})
			}
		}
	}
	return shadows
}

// unshadowed leaves out the flows under another verdict's shadow, unless they are most of them.
func (v *view) unshadowed(ws []*witness) []*witness {
	if v.shadows == nil {
		return ws
	}
	rest := keep(ws, func(w *witness) bool {
		return !v.shadows.any(w.Flow, func(sh shadow) bool { return sh.symptom == v.Symptom && sh.problem.ID != v.Problem })
	})
	if 3*len(rest) < len(ws) {
		return ws
	}
	return rest
}
