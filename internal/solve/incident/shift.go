package incident

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// A drain onto a parallel link may show in no trace, and change round trips by far less than one flow's jitter.
// But it changes those of all the sufferers alike, just as their harm ends.

const (
	leastCommonShiftMs = 0.1
	// Round trips drift by as much in driftsIn.
	driftsIn = 10 * time.Minute
	// A shift is common if the middle flow shows it, by so many standard errors.
	shiftErrors = 4
)

// keepTrips notes the round trips under a harm that was last seen at a time. The newest may be from after a drain, so they wait their turn.
func (g *group) keepTrips(hurt clock.Time) {
	for i := 0; hurt > g.Strong && i < len(g.Members); i++ {
		g.Members[i].Reverse.CalmReplies = 0
	}
	if hurt.Sub(g.TripsKept) < lately {
		return
	}
	g.TripsKept = hurt
	for _, w := range g.Members {
		if r := &w.Reverse; r.Run >= turnAfter && g.AddedMs == 0 {
			r.HurtMs, r.NextHurtMs = r.NextHurtMs, r.LastMs
		}
	}
}

// shiftMs is how far its round trip lies from both its usual one and that under the harm. Neither a queue that empties nor slow drift moves it from both.
func (r *reverse) shiftMs() float64 {
	if r.HurtMs == 0 {
		return r.CalmMs - r.UsualMs
	}
	return r.CalmMs - min(max(r.CalmMs, min(r.UsualMs, r.HurtMs)), max(r.UsualMs, r.HurtMs))
}

// noteShift looks for a common shift as a calm begins, and then for its end. It reports whether it found either.
func (g *group) noteShift(now clock.Time) (changed bool) {
	var shifts, jitters []float64
	sufferers := keep(g.Members, func(w *witness) bool { return w.Suffered && w.crosses() && g.reports(w, now) })
	for _, w := range sufferers {
		r := &w.Reverse
		fresh := r.HurtMs > 0 || g.Strong.Sub(g.Onset) < driftsIn
		if (!g.Placed || w.hidden()) && fresh && r.UsualMs > 0 && r.CalmReplies >= turnAfter && !w.Runs.Late && !w.Estimated {
			shifts, jitters = append(shifts, r.shiftMs()), append(jitters, r.JitterMs)
		}
	}
	if len(shifts) < max(tracedEnough, len(sufferers)/3) {
		return false
	}
	was, shift := g.ShiftMs, median(shifts)
	for i := range shifts {
		shifts[i] = math.Abs(shifts[i] - shift)
	}
	// A median's standard error is about twice the median deviation, over the root of the count. A few flows may agree by luck.
	least := max(leastCommonShiftMs, shiftErrors*2*max(median(shifts), median(jitters)/4)/math.Sqrt(float64(len(shifts))))
	if shift < 0 {
		least += median(jitters) / 2 // A count gives its quickest reply, and a calm is probed harder.
	}
	switch {
	case was != 0 && math.Abs(shift) < math.Abs(was)/2:
		g.ShiftMs = 0
	case was == 0 && math.Abs(shift) >= least && (g.Traced == 0 || now.Sub(g.Traced) <= foundWithin):
		g.ShiftMs = shift
	}
	return g.ShiftMs != was
}

// endShift drops the shift of a delay that has been seen again, and reports whether there was one.
// Its flows may have lost their usual round trips since, and would then never show that end.
func (g *group) endShift(hurt clock.Time) (changed bool) {
	if changed = g.AddedMs > 0 && g.ShiftMs != 0 && hurt > g.Strong; changed {
		g.ShiftMs = 0
	}
	return changed
}

// median sorts the values, and returns the middle one or 0.
func median[T float64 | clock.Time](values []T) T {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}
