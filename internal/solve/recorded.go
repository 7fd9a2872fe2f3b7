package solve

import (
	"slices"
	"time"
)

// Recorded flows take no orders. These rules stand in for the probes that a trial would have asked for.

// recorded returns the court for such flows.
func (c *court) recorded() *court {
	lenient, p := *c, *c.Params
	p.Margin, lenient.Params = p.Recorded*p.Margin, &p
	return &lenient
}

// room is the part of one place that a trial takes up. On recorded flows it costs no probes, and lasts longer.
func (t *trial) room() float64 {
	if t.Live {
		return 1
	}
	return 1.0 / recordedPatience
}

// grewAtOnset reports whether loss set in while flows were still joining, as it would at a limit.
func (v *view) grewAtOnset() bool {
	young := len(keep(v.panel, func(w *witness) bool { return !w.Flow.Moved && w.Flow.Since > v.Onset.Add(-2*v.Patience) }))
	early := slices.ContainsFunc(v.panel, func(w *witness) bool { return w.Flow.Since < v.Onset.Add(-v.Patience) })
	if v.p > heavy {
		return early && 5*young > len(v.panel)
	}
	// Slight loss is doubted only if the flows grew by two thirds, or no fault early in a recording would be named.
	return early && 5*young > 2*len(v.panel)
}

// outgrewCalm reports whether the suspect's load is well over any that it has borne without loss. A panel shows only the flows that were there when it was drawn.
func (v *view) outgrewCalm() bool {
	// A gauge that has borne next to nothing began after the onset, as in a restarted solver. The flows' own past must then do.
	const borne, nothing = 0.8, 0.125
	load, carried := v.gauges.steady(v.gauges.across(v.selector(v.Suspect)))
	return !v.Suspect.isEnd() && carried > nothing*load && carried < borne*load
}

// heldLevel reports whether the loss was heavy at its alarm and has not risen since. A limit's starts slight, and grows with the load.
func (v *view) heldLevel() bool { return v.Alarmed > heavy && v.p < 1.5*v.Alarmed }

// alwaysFull reports whether a link's loss has no calm before it. A recording has no other way to tell it from a policer.
func (v *view) alwaysFull() bool {
	var before count
	for _, w := range v.hurt(v.panel) {
		before.add(w.Before, 1)
	}
	if v.p > 0.75*heavy {
		return !v.Suspect.isEnd() && before.versus(v.base, v.over(v.p/3)) < v.Margin
	}
	// A short recording holds too few probes to prove as much of slight loss.
	return !v.Suspect.isEnd() && before.versus(v.base, v.over(v.p)) < v.Bracket
}

// replyBurst is how many replies a limited target may give beyond its rate.
const replyBurst = 100

// silenced reports whether the panel has had no reply to more probes than a limited target would ignore.
func (v *view) silenced() bool {
	all := counted(v.panel)
	return all.K == all.N && all.N >= replyBurst/2
}

// steadyBefore reports whether a target bore today's load for longer than a limit's burst would have lasted.
func (v *view) steadyBefore(end *rival, before count) bool {
	return isEven(v.cell) && !v.bursts && (before.N-before.K)*v.p > replyBurst && before.rate() < v.p/10 &&
		!slices.ContainsFunc(end.on, func(c crossing) bool { return c.Flow.Since > v.Onset.Add(-20*time.Second) })
}

// shed forgets all but the newest counts that hold plenty of bad probes.
// Older ones add little, and keep alive whatever else was wrong at the time.
func (v *view) shed() {
	const plenty = 1000
	bad := 0.0
	for _, m := range slices.Backward(v.course) {
		if bad += m.all.K; bad > plenty && v.Heard.Sub(slotTime(m.at)) > 2*v.Patience {
			v.forget(slotTime(m.at))
			return
		}
	}
}

// hasEased reports whether the panel has lately suffered far less than before. The past holds
// no hop probes, so those of a calm time would otherwise clear a place that was at fault.
func (v *view) hasEased() bool {
	var all, lately count
	for _, m := range v.course {
		if all.add(m.all, 1); m.at >= slotOf(max(v.Opened, v.now.Add(-v.Window))) {
			lately.add(m.all, 1)
		}
	}
	return lately.N > 0 && lately.rate() < all.rate()/2
}
