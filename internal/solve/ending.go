package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// An incident ends in one of three ways: probes show a repair, another verdict takes it in, or nothing
// has probed it for verdict.UnprobedFor while its sites report. Only the first is called cleared.

// longestCut is the most time between two cuts of a cluster that is up.
const longestCut = 11 * time.Second

// retiredFor takes the place of verdict.UnprobedFor once all of its sites have been retired.
const retiredFor = time.Minute

// mostHarms bounds the vigils of one incident.
const mostHarms = 4

// note keeps the largest harm that the incident has had, and those of its present worries.
// The largest may prove to be a target that was always lossy, so the largest that is news is kept too.
func (in *incident) note(worries []*worry) {
	if i := slices.IndexFunc(in.Harms, func(h harm) bool { return h.News }); i > 0 {
		in.Harms = append(in.Harms[:1], in.Harms[i])
	} else {
		in.Harms = in.Harms[:min(len(in.Harms), 1)]
	}
	for _, w := range worries {
		h := w.Harm
		h.Shared = w.shared()
		if len(in.Harms) > 0 {
			h.Calm = min(h.Calm, in.Harms[0].Calm) // A later trial's past holds the fault.
			h.News = h.News || slices.ContainsFunc(in.Harms, func(o harm) bool { return o.News && o.Place == h.Place })
		}
		h.Usual = h.Usual || in.Why == verdict.Rerouted
		switch i := slices.IndexFunc(in.Harms, func(o harm) bool { return o.Place == h.Place }); {
		case h.Place.Kind == 0, len(in.Harms) > 0 && w.background():
		case len(in.Harms) > 0 && in.Why == verdict.Rerouted && in.Harms[0].predates(w):
			in.Harms[0].reroute(w)
		case i >= 0 && (h.Placed || !in.Harms[i].Placed):
			in.Harms[i] = h
		case i < 0 && len(in.Harms) < mostHarms:
			in.Harms = append(in.Harms, h)
		}
	}
	slices.SortStableFunc(in.Harms, func(a, b harm) int { return cmp.Compare(b.Size, a.Size) })
}

// predates reports whether a delay was there long before it was put down to a reroute, and may still be part of the worry's.
// Then the new routes do not explain it, and only a fall by its size can show its end.
func (h *harm) predates(w *worry) bool {
	return h.Symptom == delay && !h.Usual && w.Seen.Sub(h.Onset) > stirLag && w.Excess > h.Excess*3/4
}

// reroute puts down to the new routes what the worry has on top of the delay.
func (h *harm) reroute(w *worry) {
	if !h.Placed {
		h.Rerouted, h.Detour = cmp.Or(h.Rerouted, w.Seen), max(h.Detour, w.Excess-h.Excess)
	}
}

// mend takes the proof that flows have been well since a time. Their harm was last seen at another.
func (s *Solver) mend(in *incident, well, hurt clock.Time) {
	v, gap := &in.Verdict, well.Sub(hurt) > s.params.Patience
	if v.Ended, v.EndUnseen, in.Mended = well, gap && in.Blinked > hurt, s.Now; gap && !v.EndUnseen {
		v.Ended = hurt
	}
}

// neglected reports whether no trial has lately seen the harm of any of the worries. Their gauges cannot show that it is over.
func (s *Solver) neglected(worries []*worry) bool {
	return !slices.ContainsFunc(worries, func(w *worry) bool {
		// A trial that has ended will not see it again. Heavy loss may be a limit's, which needs its rest from probes.
		wait := 2 * s.params.Patience
		if w.Symptom == loss && w.Rate < heavy && !slices.ContainsFunc(s.Trials, func(t *trial) bool { return t.ID == w.Trial }) {
			wait /= 2
		}
		return w.Harm.Recorded || w.Harm.Usual || w.Rerouted && w.Symptom == delay || s.Now.Sub(w.Seen) < wait
	})
}

// keepVigil brings up to date an open incident that no trial bears out, and reports whether it is still listed.
func (s *Solver) keepVigil(in *incident, worries []*worry) bool {
	v := &in.Verdict
	// The longer way has become the usual one if the gauges no longer ring for it.
	vigils := slices.DeleteFunc(s.vigilsOf(in), func(g *vigil) bool {
		if s.heed(g); g.Taken && s.masked(in, g) {
			g.Doubt = unproven
			return false
		}
		return g.Taken || len(worries) == 0 && g.Ended == 0 && g.accepted(&s.params, in.Blinked)
	})
	if in.Lost = len(worries) == 0; len(vigils) == 0 {
		return !in.Lost
	}
	var hurt, well clock.Time
	doubt, proved := verdict.ReasonCode(""), true
	for _, g := range vigils {
		in.Bursts = in.Bursts || g.Harm.Bursts
		in.Rhythm.add(g.Trial.Rhythm)
		g.Trial.Rhythm.Spacing = in.Rhythm.Spacing
		g.Until = in.Rhythm.over(in.Blinked)
		if hurt, well = max(hurt, g.Hurt), max(well, g.Ended); g.Ended == 0 {
			doubt, proved = cmp.Or(doubt, g.Doubt), false
		}
	}
	v.Measured = max(v.Measured, hurt)
	in.shrink(vigils)
	suffers := s.Now.Sub(hurt) < s.params.Patience
	switch {
	case proved && s.dismiss(in, worries):
		s.mend(in, well, max(v.Measured, in.Rang))
		in.clear()
	case proved:
		in.Harms, in.Guarded = nil, 0
	case suffers && !in.Lost:
	case suffers && in.placed():
		in.refute()
	case suffers && v.State != verdict.Named:
		v.ReasonCode = cmp.Or(in.Why, onWayBack)
	case doubt != "" && !suffers:
		in.doubt(doubt, v.Place)
	case v.State == verdict.Named && in.placed():
		in.doubt(unproven, v.Place)
	case doubt == "" && outOfSight(v.ReasonCode) && in.Rhythm.Pause != 0 && s.Now.Sub(vigils[0].Trial.Opened) > blindAfter:
		v.ReasonCode = unproven // Its flows are back. The wait for another burst does not run while they count as out of sight.
	}
	return true
}

// shrink gives the verdict the loss that its vigils still see, once that is a small part of what it was. The rest may be another fault.
func (in *incident) shrink(vigils []*vigil) {
	v, left := &in.Verdict, 0.0
	for _, g := range vigils {
		if g.Ended == 0 && g.Left == 0 {
			return
		}
		left = max(left, g.Left*oneIf(g.Ended == 0))
	}
	if left == 0 || within(loss, v.Loss, 0, left, 0) {
		return
	}
	if v.Loss = math.Round(left*1e4) / 1e4; v.Evidence != nil {
		e := *v.Evidence
		e.Low = min(e.Low, v.Loss)
		v.Evidence = &e
	}
	if v.State == verdict.Named {
		in.refute()
	}
}

// dismiss drops the worries whose harms the incident's vigils have tested, and reports whether those are all that matter.
func (s *Solver) dismiss(in *incident, worries []*worry) bool {
	left := false
	s.Worries = slices.DeleteFunc(s.Worries, func(w *worry) bool {
		tested := slices.ContainsFunc(s.Vigils, func(g *vigil) bool { return g.Incident == in.ID && g.Harm.Place == w.Harm.Place })
		own := slices.Contains(worries, w)
		left = left || own && !tested && !w.background()
		return own && (tested || w.background())
	})
	return !left
}

// refute takes the name back while the flows still suffer.
func (in *incident) refute() {
	if in.InNetwork, in.Routers = false, nil; in.Firm && in.Verdict.State == verdict.Named {
		in.Was = in.Verdict.Links
	}
	in.doubt(refuted, in.Verdict.Place)
}

// outOfSight reports whether a reason says that nothing shows how the place is now.
func outOfSight(reason verdict.ReasonCode) bool {
	return reason == drained || reason == blind || reason == unprobed || reason == unproven
}

// age says why an open incident is out of sight, if it is, and reports whether it is still listed. Time that nobody watched ages nothing.
func (s *Solver) age(in *incident, passed time.Duration) bool {
	v := &in.Verdict
	silent := v.Evidence != nil && len(v.Evidence.Sites) > 0 && !slices.ContainsFunc(v.Evidence.Sites, func(site string) bool {
		_, found := slices.BinarySearch(s.silent, site)
		return !found
	})
	in.Deserted = silent || in.Deserted && outOfSight(v.ReasonCode)
	if silent || passed > longestCut || outOfSight(v.ReasonCode) && v.ReasonCode != unproven {
		in.Blinked = s.Now
	}
	// A worry outlives its probes.
	if silent && in.open() && !in.placed() && len(in.Harms) > 0 && !in.Harms[0].Recorded && s.Now.Sub(max(v.Measured, in.Rang)) > blindAfter {
		in.doubt(blind, v.Place)
	}
	switch {
	case !outOfSight(v.ReasonCode):
		in.Idle = 0
	case silent && v.ReasonCode == unprobed:
		v.ReasonCode = blind
	case !silent && passed <= longestCut:
		if in.Idle += passed; v.ReasonCode == blind {
			v.ReasonCode = unprobed
		}
	}
	// Sites that are no longer awaited, and have not come back, have been retired.
	return in.Idle <= retiredFor || in.Idle <= verdict.UnprobedFor && (!in.Deserted || s.stillProbing(v.Evidence))
}

// stillProbing reports whether any agent whose flows suffered has steady probes.
func (s *Solver) stillProbing(e *verdict.Evidence) bool {
	return e == nil || slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool {
		return f.Crosses && slices.ContainsFunc(s.Gauges.from[f.Src.Addr()], func(l *lane) bool { return len(l.Rates) > 0 })
	})
}

// abandon drops what is left of an incident that has gone out of sight, which would be filed anew.
func (s *Solver) abandon(in *incident) {
	s.Trials = slices.DeleteFunc(s.Trials, func(t *trial) bool { return t.Incident == in.ID })
	s.Worries = slices.DeleteFunc(s.Worries, func(w *worry) bool { return w.Incident == in.ID })
}

// release drops the vigils that are no longer needed, and the findings that have long been out of sight and hold no verdict open.
func (s *Solver) release() {
	s.Vigils = slices.DeleteFunc(s.Vigils, func(g *vigil) bool {
		in := s.incident(g.Incident)
		return g.Bequest == "" && (in == nil || in.Guarded != s.Now || !in.open())
	})
	s.Trials = slices.DeleteFunc(s.Trials, func(t *trial) bool {
		if !outOfSight(t.Finding.Doubt) || s.Now.Sub(t.Finding.Measured) <= verdict.UnprobedFor {
			return false
		}
		in := s.incident(t.Incident)
		return in == nil || !outOfSight(in.Verdict.ReasonCode)
	})
}
