package solve

import (
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A solver that has missed some cuts, as in an upgrade, goes on with shards that have dropped its trials.

// Keep drops each incident whose verdict no longer stands, with all that bore it out. If the fault is still there, it is found again.
func (s *Solver) Keep(stands func(*verdict.Verdict) bool) {
	s.Incidents = slices.DeleteFunc(s.Incidents, func(in *incident) bool { return !stands(&in.Verdict) })
	dropped := func(id int) bool { return id != 0 && s.incident(id) == nil }
	// The rest may be the start of a fault that has been named since.
	s.Trials = slices.DeleteFunc(s.Trials, func(t *trial) bool { return dropped(t.Incident) || t.Incident == 0 && t.testing() })
	s.Worries = slices.DeleteFunc(s.Worries, func(w *worry) bool { return dropped(w.Incident) })
	s.Vigils = nil // They start again.
}

// Resume comes before the Step whose reports give every rate. It ends the rates that they leave out.
func (s *Solver) Resume(reports []seam.Report) {
	for i := range reports {
		r, told := &reports[i], map[seam.Step]bool{}
		for _, rate := range r.Rates {
			told[rate.Step] = true
		}
		for _, l := range s.Gauges.Lanes {
			if at := slices.IndexFunc(l.Rates, func(o laneRate) bool { return o.Shard == r.Shard }); at >= 0 && !told[l.Step] {
				s.Gauges.feed(l, l.Rates[at:at+1], -1)
				l.Rates = slices.Delete(l.Rates, at, at+1)
			}
		}
	}
}

// Repeat puts every standing probe in the orders of that Step.
func (s *Solver) Repeat(orders *seam.Orders) {
	for i := range orders.Trials {
		o := &orders.Trials[i]
		t := first(s.probing(), func(t *trial) bool { return t.ID == o.Trial })
		if t == nil {
			continue
		}
		o.Probes = nil
		for _, m := range t.Members {
			// Even with no probes of its own, the trial follows the flow.
			o.Probes = append(o.Probes, seam.Probe{Flow: m.Flow.ID})
			for _, a := range m.Arms {
				o.Probes = append(o.Probes, seam.Probe{Flow: m.Flow.ID, TTL: a.TTL, Rate: a.Rate})
			}
		}
	}
}
