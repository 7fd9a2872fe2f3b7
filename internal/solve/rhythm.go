package solve

import (
	"time"

	"hopscope/internal/model/clock"
)

// A rhythm is what has been seen of loss that comes in bursts. A calm is no repair until it has far outlasted the pauses between them.
type rhythm struct {
	// Pause is the longest calm after which the loss came back, or 0 if there has been none. Struck is the time of the last burst.
	Pause  time.Duration
	Struck clock.Time
}

func (r *rhythm) add(o rhythm) { r.Pause, r.Struck = max(r.Pause, o.Pause), max(r.Struck, o.Struck) }

// over returns when a calm has lasted long enough, given when the flows were last out of sight.
func (r *rhythm) over(blinked clock.Time) clock.Time {
	const pauses, longest = 5, 48 * time.Second
	if r.Pause == 0 {
		return 0
	}
	return max(r.Struck, blinked).Add(min(max(pauses*r.Pause, quietFor(true)), longest))
}

// timeBursts brings the trial's rhythm up to date. A recording has too few probes to show one.
func (v *view) timeBursts() {
	const fewest = 3
	if v.Symptom != loss || !v.Live {
		return
	}
	var last moment
	var between count
	for _, m := range v.course {
		if m.all.K < fewest || m.all.rate() < heavy || m.all.versus(m.all.rate(), v.base) < v.Margin*2/3 {
			between.add(m.all, 1)
			continue
		}
		// Steady loss has worse moments too, but those between them are not clean.
		if rate := min(last.all.rate(), m.all.rate()); last.at != 0 && between.rate() < rate/10 && between.versus(v.base, rate/2) >= v.Hurt {
			v.Rhythm.Pause = max(v.Rhythm.Pause, slotTime(m.at).Sub(slotTime(last.at)))
		}
		last, between, v.Rhythm.Struck = m, count{}, max(v.Rhythm.Struck, slotTime(m.at))
	}
}
