package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// When a link is drained, its living flows are traced elsewhere, and those that die elsewhere keep their old paths.
// So beside a dead branch, a healthy link that is drained passes for one on which all flows die.

// drainedBesideDead reports whether the suspect has lost flows that worked, and its router has another branch that was dead before.
func (v *view) drainedBesideDead(router, own netip.Addr) bool {
	beside := func(l verdict.Link) bool { return v.router(l.Near).Kin == router && l.Far != own }
	dead := slices.ContainsFunc(v.faults, func(t *trial) bool {
		f := &t.Finding
		return t.Symptom == loss && !v.is(t) && f.Rate > 0.9 && (v.testing() || f.At < v.Finding.At) && slices.ContainsFunc(f.Links, beside)
	})
	if !dead {
		return false
	}
	// A link that dies keeps its flows, and so its steady rate.
	load, carried := steady(v.gauges.across(v.selector(v.Suspect)))
	return v.Remapped || v.rerouted() || load < settledShare*carried || v.wasDeadEnd(router)
}

// leftBehind reports whether most flows of a dead link have since been traced on other branches, and work there.
// The rest may have left it too, and died elsewhere: a trace that stops short cannot show that.
func (v *view) leftBehind() bool {
	f := &v.Finding
	if f.Kind != inNetwork || f.Rate < 0.9 || v.Symptom != loss || !v.Live || v.Kinds.Only == evidence.Large {
		return false
	}
	left := keep(v.others, func(w *witness) bool {
		drawnAcross := slices.ContainsFunc(w.Calls, func(i int) bool {
			return i < len(v.Calls) && v.Calls[i].Purpose == forPanel && v.Calls[i].Place == v.Suspect
		})
		return drawnAcross && w.Flow.Moved && w.Flow.Since > f.At
	})
	stayed := keep(v.panel, func(w *witness) bool { return w.Flow.Since <= f.At })
	return len(left) >= leastAdrift && len(left) >= 3*len(stayed) && len(stayed) == len(v.panel)
}
