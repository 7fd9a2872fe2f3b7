package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// Heavy loss on the flows of a name that has just cleared is most likely the same fault, so it is shown under that id before it has a place.
// But the same flows cross other links too. The id is only lent, and goes back if the loss is placed elsewhere.

// A loan is an incident as it was when it cleared.
type loan struct {
	Verdict verdict.Verdict
	Began   period
	Holds   []place
	Links   []verdict.Link
}

// relapsed reports whether heavy loss is back on the flows of a name that has just cleared. That was shown to be no limit.
func (t *trial) relapsed() bool {
	return slices.ContainsFunc(t.Cured, func(c cure) bool {
		return t.Rhythm.First > c.Until && !slices.ContainsFunc(t.Members, func(m *member) bool { return m.Seed && !c.covers(m.Flow, c.Until) })
	})
}

// revive gives a worry the cleared verdict whose place its flows cross, unless it suspects only others. It would otherwise pass for that fault's late echo.
func (s *Solver) revive(w *worry) {
	suspects := w.suspects()
	in := first(s.Incidents, func(in *incident) bool {
		return in.Symptom == loss && !in.open() && in.InNetwork && s.mostlyAcross(w.Sufferers, in.Holds[0]) &&
			(len(suspects) == 0 || anyPair(suspects, in.Links, s.atlas.sameLink))
	})
	if in != nil {
		in.Loan = &loan{in.Verdict, in.Began, in.Holds, in.Links}
		w.Incident, w.Echo, w.Began.At, in.InNetwork = in.ID, false, max(w.Began.At, in.Verdict.Ended), false
	}
}

// settleLoan clears a revived verdict again if the trial's finding is elsewhere, and gives all that bore it out to a new one.
func (s *Solver) settleLoan(t *trial) {
	in, f := s.incident(t.Incident), &t.Finding
	if in == nil || in.Loan == nil || f.Kind != inNetwork && (in.placed() || s.hasWorries(in)) {
		return
	}
	was := incident{ID: in.ID, Symptom: in.Symptom, Verdict: in.Loan.Verdict, Began: in.Loan.Began, Holds: in.Loan.Holds, Links: in.Loan.Links, Borne: s.Now}
	there := func(o *trial) bool { return o.Incident == in.ID && o.Finding.placed() && s.touches(&was, o) }
	if slices.ContainsFunc(s.Trials, there) {
		return
	}
	id := s.newIncident(t.Symptom, t.Began).ID
	for _, o := range s.Trials {
		if o.Incident == in.ID {
			o.Incident = id
		}
	}
	for _, w := range s.Worries {
		if w.Incident == in.ID {
			w.Incident = id
		}
	}
	*in = was
}
