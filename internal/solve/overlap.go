package solve

import (
	"slices"

	"hopscope/internal/model/seam"
)

// Two faults may lie on the same flows. An incident accounts only for the harm that its place can explain,
// and is taken in only by a finding that can explain its own.

// outgrows reports whether a worry is a later fault than the placed incident, on flows that mostly avoid its place.
func (s *Solver) outgrows(w *worry, in *incident) bool {
	if !in.placed() || !in.open() || in.beganWith(w) && within(w.Symptom, w.Rate, w.Excess, in.Rate, in.Excess) {
		return false
	}
	return in.atHost() && len(w.Reach.Prefixes) > 1 || len(w.Sufferers) > 0 && !slices.ContainsFunc(in.Holds, func(p place) bool { return s.mostlyAcross(w.Sufferers, p) })
}

func (in *incident) atHost() bool { return in.placed() && in.Holds[0].Kind == target }

// vouches reports whether the repair of a trial's finding is the incident's. One host is lost in the sum of a wider panel.
func (t *trial) vouches(in *incident) bool { return !in.atHost() || in.holds(&t.Finding) }

// part takes a worry and its trial from an incident that it has outgrown, which is left to its vigil.
func (s *Solver) part(w *worry) {
	in := s.incident(w.Incident)
	if in == nil || !s.outgrows(w, in) {
		return
	}
	w.Incident = 0
	for _, t := range s.Trials {
		if t.ID == w.Trial && t.Incident == in.ID {
			s.leave(t, in)
			t.Incident, t.Filed = 0, 0
		}
	}
}

// leave hands the incident the flows of a trial that no longer bears it out.
func (s *Solver) leave(t *trial, in *incident) {
	if len(in.Harms) > 0 && in.Harms[0].Placed {
		s.bequeath(t, &in.Harms[0])
	}
}

// hides reports whether a finding only hides the incident's loss: it began later, and is far worse or far wider.
func (t *trial) hides(in *incident) bool {
	if !in.placed() || in.Symptom != loss || !t.Live || t.Began.At <= in.Began.To || in.Began.meets(t.Began) {
		return false
	}
	return in.atHost() && t.Suspect.Kind != target || !within(loss, t.Finding.Rate, 0, in.Rate, 0)
}

// masked reports whether the findings that have taken most of a vigil's flows only hide its harm.
func (s *Solver) masked(in *incident, g *vigil) bool {
	return s.onlyFound(g.flows(), func(t *trial) bool { return t.hides(in) || t.belies(&g.Harm) })
}

// onlyFound reports whether findings of loss explain most of the flows, and are all of one sort.
func (s *Solver) onlyFound(flows []*seam.Flow, sort func(*trial) bool) bool {
	n := 0
	for _, f := range flows {
		if s.found[loss].any(f, sort) && !s.found[loss].any(f, func(t *trial) bool { return !sort(t) }) {
			n++
		}
	}
	return 2*n > len(flows)
}

func (g *vigil) flows() []*seam.Flow {
	flows := make([]*seam.Flow, len(g.Trial.Members))
	for i, m := range g.Trial.Members {
		flows[i] = m.Flow
	}
	return flows
}
