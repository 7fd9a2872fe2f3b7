package solve

import (
	"math"
	"slices"
)

// A link between silent routers bears an unknown load, and may get only some of each flow's packets. Once a policer there
// is far over its rate, it loses that share of any load, and no swing shows it. Only its beginning tells it from a fault.

// crept is the evidence that a loss did not begin in one step.
const crept = 5

// longCalm is the probes that must have been well before heavy loss.
const longCalm = 300

// obscured reports whether the places that may still be at fault include a link that no trace shows.
func (v *view) obscured() bool {
	holed := keep(v.tested, func(w *witness) bool {
		near := w.path
		if len(v.Open) > 0 && !v.Suspect.isEnd() {
			near = near[max(0, w.at.from+v.First-1):min(len(near), w.at.to+v.Last+2)]
		}
		return slices.ContainsFunc(near, func(n *node) bool { return n.hole() })
	})
	return v.Suspect.Kind != target && v.Suspect.Kind != agent && 4*len(holed) >= 3*len(v.tested)
}

// beganLikeAFault reports whether the loss has a calm before it. If it is heavy, that must be long, and must end in one step.
func (v *view) beganLikeAFault(r *response) bool {
	if r.full || pooled(r.doses).rate() <= heavy {
		return !r.full
	}
	return v.calmOf(v.tested).N >= longCalm && v.creep(r.doses) < crept
}

// beganUnderTrials reports whether trials were loading the suspect, or what may share its hidden links, as the loss began, or that is no longer known.
// They may then have tipped a policer over in one step.
func (v *view) beganUnderTrials() bool {
	const part, slots = 0.3, 4
	first := slotOf(v.Onset) - slots
	if first <= slotOf(v.now)-loadSlots {
		return true
	}
	lanes := v.gauges.withHidden(v.gauges.across(v.selector(v.Suspect)))
	return slices.Max(v.gauges.loads.extra(lanes, first, slots+1)) > part*steadyRate(lanes)
}

// creep is the evidence that the tested flows' loss moved in more than one step, as a limit's does under the probes that it draws.
func (v *view) creep(doses []dose) float64 {
	var counts []count
	for _, b := range pastOf(v.tested) {
		if slotOf(b.At) < doses[0].at {
			counts = append(counts, b.Count)
		}
	}
	for _, d := range doses {
		counts = append(counts, d.count)
	}
	return secondStep(counts)
}

// secondStep is the evidence that loss changes in two steps, against one.
func secondStep(counts []count) float64 {
	sums := make([]count, len(counts)+1)
	for i, c := range counts {
		sums[i+1] = count{sums[i].N + c.N, sums[i].K + c.K}
	}
	part := func(from, to int) count { return count{sums[to].N - sums[from].N, sums[to].K - sums[from].K} }
	fit := func(c count) float64 { return c.chance(max(c.rate(), leastBase)) }
	one, two, end := math.Inf(-1), math.Inf(-1), len(sums)-1
	for j := 1; j < end; j++ {
		last := part(j, end)
		one = max(one, fit(part(0, j))+fit(last))
		for i := 1; i < j; i++ {
			two = max(two, fit(part(0, i))+fit(part(i, j))+fit(last))
		}
	}
	if two <= one {
		return 0
	}
	return two - one
}
