package solve

import (
	"cmp"
	"time"

	"hopscope/internal/model/clock"
)

// A rhythm is what has been seen of loss that comes in bursts. A calm is no repair until it has far outlasted the pauses between them.
type rhythm struct {
	// Pause and Least are the longest and shortest calm after which the loss came back, or 0 if there has been none.
	Pause, Least time.Duration
	// First and Struck are the times of the first and last burst.
	First, Struck clock.Time
	// Well is when heavy loss was last seen to stop. Another trial may see it come back.
	Well clock.Time
	// Spacing is the mean time between clumps of loss that are too short to be timed one by one.
	Spacing time.Duration
	// Surged is set once a surge has been forgotten. That may have been a burst, and the next would not be seen to recur.
	Surged bool
}

// longestWait bounds the wait for another burst.
const longestWait = 48 * time.Second

func (r *rhythm) add(o rhythm) {
	if gap := o.First.Sub(r.Well); r.Well != 0 && gap > swingStep && gap < quietFor(true) {
		r.paused(gap)
	}
	if o.Pause != 0 {
		r.paused(o.Pause)
		r.paused(o.Least)
	}
	r.Surged, r.Spacing = r.Surged || o.Surged, max(r.Spacing, o.Spacing)
	r.First, r.Struck, r.Well = cmp.Or(r.First, o.First), max(r.Struck, o.Struck), max(r.Well, o.Well)
}

func (r *rhythm) paused(d time.Duration) {
	r.Pause, r.Least = max(r.Pause, d), min(cmp.Or(r.Least, d), d)
}

// regular reports whether several pauses have all been about as long, as when a timer brings a link back. The next may still be a few times longer, if the timer backs off.
func (r *rhythm) regular() bool {
	const misdated = 2 * slotLength // A burst's losses are reported late, so one pause seems shorter and the next longer.
	return r.Pause <= r.evenPause()+misdated && r.Struck.Sub(r.First) >= 5*r.Pause
}

// evenPause is the longest pause that is about as long as the shortest.
func (r *rhythm) evenPause() time.Duration { return r.Least*5/4 + slotLength }

// over returns when a calm has lasted long enough, given when the flows were last out of sight. One short spell may be the first of many.
func (r *rhythm) over(blinked clock.Time) clock.Time {
	const short = 5 * time.Second
	if r.Pause == 0 && (r.Well == 0 || r.First == 0 || r.Struck.Sub(r.First) >= short) {
		return 0
	}
	wait := 5 * r.Pause
	if r.regular() {
		wait = 4 * min(r.Pause, r.evenPause())
	}
	return max(r.Struck, blinked).Add(min(max(wait, quietFor(true)), longestWait))
}

// outlasts returns how long a calm must be, to give so much evidence that clumps of loss have stopped. A few clumps understate their spacing.
func (r *rhythm) outlasts(evidence float64) time.Duration {
	return min(time.Duration(2*evidence)*r.Spacing, quietFor(true))
}

// outlasted reports whether the calm since a time shows that clumps of loss, which added a rate, have stopped.
// Scarce probes miss most clumps, so their time counts for less.
func (v *view) outlasted(since clock.Time, rate float64) bool {
	clump, seen := rate*v.Rhythm.Spacing.Seconds(), 0.0
	for _, m := range v.course {
		seen += oneIf(m.at >= slotOf(since)) * min(slotLength.Seconds(), m.all.N*clump)
	}
	needed, watched := v.Rhythm.outlasts(v.Margin), v.watched(since)
	return watched >= needed && seen >= needed.Seconds() || watched >= min(2*needed, longestWait)
}

// timeBursts brings the trial's rhythm up to date. A recording has too few probes to show one.
func (v *view) timeBursts() {
	if v.Symptom != loss || !v.Live {
		return
	}
	r := &v.Rhythm
	r.Spacing = max(r.Spacing, v.spacing())
	var last moment
	var between count
	// The counts may not reach back over a long pause, to the burst before it.
	if len(v.course) > 0 && r.Struck != 0 && r.Pause != 0 && slotOf(r.Struck) < v.course[0].at && slotTime(v.course[0].at).Sub(r.Struck) < longestWait {
		last = moment{at: slotOf(r.Struck), all: count{N: 1, K: 1}}
	}
	// Steady loss has worse moments too, but those between them are not clean.
	clean := func(rate float64) bool {
		return last.at != 0 && between.rate() < rate/10 && between.versus(v.base, rate/2) >= v.Hurt
	}
	for i, m := range v.course {
		if m.all.K > 0 && !v.isBurst(m.all) && i > 0 && v.course[i-1].at == m.at-1 && v.course[i-1].at != last.at {
			both := v.course[i-1].all
			if both.add(m.all, 1); v.isBurst(both) {
				between.add(v.course[i-1].all, -1)
				m.all = both // It lies across two slots.
			}
		}
		if !v.isBurst(m.all) {
			between.add(m.all, 1)
			continue
		}
		if clean(min(last.all.rate(), m.all.rate())) {
			r.paused(slotTime(m.at).Sub(slotTime(last.at)))
		}
		last, between = m, count{}
		if r.First == 0 && !v.Retry && v.Opened.Sub(v.Onset) < 2*v.Patience {
			r.First = v.Onset // An outage's losses are reported late, and its trial sees only the rest.
		}
		r.First, r.Struck = cmp.Or(r.First, slotTime(m.at)), max(r.Struck, slotTime(m.at))
	}
	if v.p >= 2*heavy && clean(v.p) {
		r.Well = max(r.Well, slotTime(last.at))
	}
}

// spacing is how far apart clumps of loss must be, for neighbouring slots to differ as much more than chance as they do.
// Probes that one clump takes are a single piece of evidence, so only time can show that such loss is over.
func (v *view) spacing() time.Duration {
	const byChance = 0.75 // Steady loss gives no more evidence than this for each pair of slots.
	var evidence, weights, mean, excess float64
	for i := 1; i < len(v.course) && v.gain >= v.Margin; i++ {
		a, b := v.course[i-1], v.course[i]
		if b.at != a.at+1 || a.at < v.began || b.at > v.ended || min(a.all.N, b.all.N) < 4 {
			continue
		}
		p, off := count{a.all.N + b.all.N, a.all.K + b.all.K}.rate(), a.all.rate()-b.all.rate()
		weight := 1 / (1/a.all.N + 1/b.all.N)
		weights, mean, excess = weights+weight, mean+weight*p, excess+weight*off*off-p*(1-p)
		if p > 0 {
			evidence += a.all.versus(max(a.all.rate(), 1e-6), p) + b.all.versus(max(b.all.rate(), 1e-6), p) - byChance
		}
	}
	if evidence < v.Hurt || excess <= 0 {
		return 0
	}
	return time.Duration(float64(slotLength) * excess * weights / (2 * mean * mean))
}

func (v *view) isBurst(c count) bool {
	const fewest = 3
	return c.K >= fewest && c.rate() >= heavy && c.versus(c.rate(), v.base) >= v.Margin*2/3
}

// struckSince reports whether a burst stands out of the calm since a time. Flows that keep losing for other reasons make none.
func (v *view) struckSince(since clock.Time) bool {
	var calm count
	for _, w := range v.panel {
		calm.add(w.since(since), 1)
	}
	return v.Rhythm.Struck > since && calm.rate() < v.over(heavy/4)
}
