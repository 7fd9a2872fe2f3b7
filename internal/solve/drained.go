package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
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

// mayHaveGainedABranch reports whether the flows that a router's only link onward seems to drop may have died on a new branch beside it.
// No other branch can show that they kept their ways. But a new one would take half of them, and a bundle's dead member often takes less.
func (v *view) mayHaveGainedABranch(router, own netip.Addr) bool {
	if isEven(v.cell) || !router.IsValid() || !own.IsValid() {
		return false
	}
	// New flows that die show no link, so only those count that are as old as the dead ones.
	var flows count
	var newest clock.Time
	for _, w := range keep(v.panel, func(w *witness) bool { return w.K > 0 && w.K == w.N }) {
		newest = max(newest, min(w.Flow.Since, v.Onset))
	}
	for _, w := range slices.Concat(v.panel, v.others) {
		switch ttl := w.meet(router); {
		case ttl <= 0 || ttl >= len(w.Flow.Hops) || w.Flow.Peer || w.path[ttl+1].hole():
		case w.path[ttl+1].addr != own && w.K < w.N && v.goesWhereFlowsDie(w):
			return false
		case w.path[ttl+1].addr == own && w.Fair && w.Flow.Since <= newest:
			flows.add(count{1, oneIf(w.K == w.N)}, 1) // Losses are reported later than answers.
		}
	}
	return flows.versus(0.3, 0.5) < v.Witness || v.wasDeadEnd(router)
}

func (v *view) goesWhereFlowsDie(w *witness) bool {
	return slices.ContainsFunc(v.panel, func(o *witness) bool { return o.K > 0 && o.Flow.Tuple.Dst == w.Flow.Tuple.Dst })
}

// tracesMayStop reports whether the harm stops traces too. Those of padded flows are small, and get through.
func (v *view) tracesMayStop() bool {
	return v.Symptom == loss && v.Live && v.Kinds.Only != evidence.Large
}

// leftBehind reports whether most flows of a dead link have since been traced on other branches, and work there.
// The rest may have left it too, and died elsewhere: a trace that stops short cannot show that.
func (v *view) leftBehind() bool {
	f := &v.Finding
	if f.Kind != inNetwork || f.Rate < 0.9 || !v.tracesMayStop() {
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
