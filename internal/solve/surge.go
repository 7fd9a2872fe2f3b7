package solve

import (
	"math"
	"slices"
)

// A limit that fills for a moment can sit among flows that lose a little all the time, as on their way back.
// The moment then shows a place, and the steady loss passes the dose test. A name must rest on one harm.

// shedSurge forgets the probes of a past time that lost far more than is lost now, and reports whether there was one.
// Outages, however short, and bursts come and go by nature.
func (v *view) shedSurge(doses []dose) bool {
	doses = slices.DeleteFunc(slices.Clone(doses), func(d dose) bool { return d.at < v.began })
	all := pooled(doses)
	dead := slices.ContainsFunc(doses, dose.dead)
	if !v.testing() || v.Suspect.isEnd() || dead || v.recurs {
		return false
	}
	var before count
	end, most := int64(0), v.Margin
	for _, d := range doses {
		after := count{all.N - before.N, all.K - before.K}
		if before.N > 0 && before.rate() > 2*after.rate() {
			if fall := before.versus(min(before.rate(), 0.99), all.rate()) + after.versus(max(after.rate(), v.base), all.rate()); fall > most {
				end, most = d.at, fall
			}
		}
		before.add(d.count, 1)
	}
	if end != 0 {
		v.forget(slotTime(end))
		v.Surged = true
	}
	return end != 0
}

// awaitsLull reports whether the panel began to lose only under the trial's own probes, and has had no lull since.
// A policer's bucket lasts for the first of them, and its loss then looks like a fault's onset.
func (v *view) awaitsLull() bool {
	// The first turn is a push, and a lull is over at the next.
	lull := len(v.Swing.Turns) - 2 - int(oneIf(v.Swing.Lull > 0))
	return v.testing() && v.p < 0.9 && !v.bursts && !v.Suspect.isEnd() && v.start() > 0 && (lull < 1 || slotOf(v.Swing.Turns[lull]) < v.began)
}

// awaitsTraces reports whether heavy loss grew as the place's first flows came, and those are still being traced.
// Agents that trace send all they can, so a swing only changes which of their probes fill a policer.
func (v *view) awaitsTraces(r *response) bool {
	rate, first := pooled(r.doses).rate(), v.calmOf(v.tested)
	young := keep(v.tested, func(w *witness) bool { return !w.Flow.Moved && v.now.Sub(w.Flow.Since) < tracedFor+2*v.Patience })
	return v.testing() && !r.wasWell && rate > heavy && rate < 0.9 && len(young) == len(v.tested) && first.K > heavy*first.N && first.versus(rate/2, rate) >= v.Bracket
}

// burstsOnlyAtNewLoads reports whether every burst began at a load that the place has not borne for a step of the swing.
// A policer's bucket empties in a push and fills in a lull, so its loss comes and goes too.
func (r *response) burstsOnlyAtNewLoads() bool {
	const step, loadError = int(swingStep / slotLength), 1.1
	mean := pooled(r.doses).rate()
	lossy := func(d dose) bool { return d.rate() > mean/2 }
	borne, least := r.borne, math.Inf(1)
	for i, d := range r.doses {
		if last := r.doses[max(0, i+1-step) : i+1]; len(last) == step && !slices.ContainsFunc(last, lossy) {
			borne = max(borne, pooled(last).load)
		}
		if lossy(d) && (i == 0 || !lossy(r.doses[i-1])) {
			least = min(least, d.load)
		}
	}
	return least > loadError*borne && !slices.ContainsFunc(r.doses, dose.dead)
}

// dead reports whether enough probes were all lost to show an outage.
func (c count) dead() bool { return c.N >= 10 && c.K == c.N }
