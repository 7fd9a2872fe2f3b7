package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Only repair says that a fault is over, whether it was placed, unplaced or inherited. It goes by
// probes that came back. Less harm, no probes and the passing of time are no repairs.

// A recovery is how far a panel's latest probes show a repair.
type recovery uint8

const (
	// notEased is also what too few probes show.
	notEased recovery = iota
	// eased flows no longer suffer as they did, and lessened ones plainly suffer less.
	eased
	lessened
	repaired
)

const (
	// leastLate is the least delay that is harm.
	leastLate = 4 * time.Millisecond
	// Probes may be scarce, so less is asked against a lesser fault once flows have been well for wellFor.
	wellFor = 25 * time.Second
)

// repair weighs whether a fault that added a rate to the panel is over, and returns since when it has eased.
func (v *view) repair(rate float64, bursts bool) (recovery, clock.Time) {
	since, over := v.healed(max(rates[0], rate), bursts)
	if !over && v.thinnedToEchoes(rate) {
		return eased, 0
	}
	if !over || v.unsureSince(since) {
		return notEased, 0
	}
	since = v.easedAgain(since, bursts)
	if bursts && v.struckSince(since) {
		// A small burst is lost in the sum of a long calm.
		if since = v.Rhythm.Struck; v.watched(since) < quietFor(true) {
			return eased, since
		}
	}
	if !v.outlasted(since, rate) {
		return eased, since
	}
	// Harm that was no news needs no proof, and its finding hides other faults.
	if !v.Finding.Quiet || v.Incident != 0 {
		doubt := 1 - v.watched(since).Seconds()/wellFor.Seconds()
		hidden := v.disguised(since, doubt)
		switch lesser, few, light := v.lesser(rate, since), v.remnant(since, doubt), v.residue(rate, since, doubt); {
		case lesser >= v.Margin, few == lessened, light == lessened, hidden == lessened:
			return lessened, since
		case lesser > -max(v.Bracket*oneIf(v.Live), 1.5*v.Witness*doubt), few == eased, light == eased, hidden == eased:
			return eased, since
		}
	}
	if !v.stillCrossed(since, quietFor(bursts)) {
		return eased, since
	}
	return repaired, since
}

// easedAgain returns when the loss that was left at some time ended too, or else that time. The sum of all since then would hold it for long.
func (v *view) easedAgain(since clock.Time, bursts bool) clock.Time {
	var left count
	for _, w := range v.panel {
		left.add(w.since(since), 1)
	}
	if v.Symptom == loss && v.patchy && left.versus(v.over(leastResidue), v.base) >= v.Bracket {
		if later, over := v.healed(max(leastResidue, left.rate()-v.base), bursts); over {
			return max(since, later)
		}
	}
	return since
}

// unsureSince reports whether half the flows that were probed since a time may have left the suspect unseen.
func (v *view) unsureSince(since clock.Time) bool {
	return mostlyUnsure(keep(v.panel, func(w *witness) bool { return w.since(since).N > 0 }))
}

// lesser is the evidence that the flows have been worse since a time than before a fault of the given rate.
func (v *view) lesser(rate float64, since clock.Time) float64 {
	ws := v.panel
	hurt := v.hurt(ws)
	uneven := !isEven(v.cell) && !v.Finding.Even && len(hurt) > 0
	if uneven {
		ws = hurt
	}
	if v.Symptom == delay {
		// A balancer may make some of a flow's replies late at any time.
		return math.Copysign(math.Inf(1), float64(lateSince(ws, since)-max(leastLate, v.Excess/10)))
	}
	odds := newOdds(calmOf(pastCalm(v.Members), v.base, rate))
	var sum, own gains
	for _, w := range ws {
		sum.add(&odds.flow(w.since(since), false).gain)
		own.add(&odds.flow(v.lessEcho(w, since), false).gain)
	}
	// Replies pick their ways by another hash, so an echo spares most flows of a fault that spared none.
	if !v.patchy && sum.evenness() <= -v.Bracket {
		sum = own
	}
	if some := slices.Max(sum[len(rates):]); uneven && some >= v.Bracket {
		return some
	}
	// A vigil's few flows may have been picked where a fault spared some, and what is left of it may spare others.
	if v.Finding.Kind == 0 && !v.Finding.Even {
		if some := slices.Max(sum[len(rates)+cellOf(heavy) : 2*len(rates)]); some >= v.Bracket {
			return some
		}
	}
	// The least fault is one that doubles what the flows had, and is more than many paths lose anyway.
	least := 1
	for rates[least] < odds.base && least+1 < len(rates) {
		least++
	}
	return slices.Max(sum[least:len(rates)])
}

// calmOf returns the rate of bad probes that flows had before a fault of the given rate, or else the background.
// It is taken high, but far under the fault's own: their past may hold an earlier spell.
func calmOf(before count, background, fault float64) float64 {
	if before.N == 0 {
		return background
	}
	return max(background, min((before.K+math.Sqrt(before.K))/before.N+1/(before.N+100), fault/3, mostChronic))
}

func pastCalm(members []*member) (before count) {
	for _, m := range members {
		before.add(m.Before, 1)
	}
	return before
}

// lateSince returns the median lateness of the flows that have answered since a time, beyond their own jitter.
func lateSince(ws []*witness, since clock.Time) time.Duration {
	var lates []time.Duration
	for _, w := range ws {
		if w.since(since).N > 0 {
			lates = append(lates, w.Arms[0].Late-2*w.Flow.Jitter)
		}
	}
	if slices.Sort(lates); lates == nil {
		return 0
	}
	return lates[len(lates)/2]
}

// since sums a member's end-to-end probes from a time on, calm times included.
func (m *member) since(from clock.Time) count { return m.sinceAt(0, from) }

func (m *member) sinceAt(ttl int, from clock.Time) (c count) {
	for _, a := range m.Arms {
		for i := len(a.Slots) - 1; int(a.TTL) == ttl && i >= 0 && a.Slots[i].At >= slotOf(from); i-- {
			c.add(a.Slots[i].Both, 1)
			c.add(a.Slots[i].OneWay, 1)
		}
	}
	return c
}

// watched is how long the panel has been probed since a time. Gaps in its counts are left out.
func (v *view) watched(since clock.Time) (sum time.Duration) {
	var last int64
	for _, m := range v.course {
		if m.at < slotOf(since) || m.all.N == 0 {
			continue
		}
		if last != 0 {
			sum += min(time.Duration(m.at-last)*slotLength, v.stretched(v.Patience))
		}
		last = m.at
	}
	return sum
}

// quietFor is how long flows must be well.
func quietFor(bursts bool) time.Duration {
	if bursts {
		return 25 * time.Second
	}
	return 4 * time.Second
}

// mostlyHealed sees a repair flow by flow, where a few go on suffering for other reasons and keep the panel's sum up.
func (v *view) mostlyHealed() (clock.Time, bool) {
	span := 2 * v.Patience
	if v.Finding.Bursts || v.recurs || !v.Live {
		span = 5 * v.Patience
	}
	since, hurt := v.Heard.Add(-span), v.Finding.At
	if !v.Live && v.began != 0 {
		// A trial on a recording may have opened after the repair, and must not name the fault from its flows' past.
		hurt = min(cmp.Or(hurt, v.now), slotTime(v.began).Add(v.Patience))
	}
	if !isEven(v.cell) && !v.Finding.Even || hurt == 0 || since < hurt || v.watched(since) < span*3/4 {
		return 0, false
	}
	var sum gains
	cell, byAgent := v.cell%len(rates), map[string]float64{}
	for _, w := range v.panel {
		gain := v.gainSince(w, since)
		sum.add(gain)
		byAgent[w.Flow.Agent] += gain[cell]
	}
	// No single agent clears a place that others watch.
	loudest := 0.0
	for _, gain := range byAgent {
		loudest = min(loudest, gain)
	}
	return since, sum[cell]-loudest <= -v.Margin && sum.even() < v.Margin
}

// gainSince weighs a flow's latest probes.
func (v *view) gainSince(w *witness, since clock.Time) *gains {
	return &v.flow(w.since(since), false).gain
}

// stillCrossed reports whether flows have been traced across the suspect since their harm ended. A reroute ends it too, and repairs nothing.
func (v *view) stillCrossed(ended clock.Time, quiet time.Duration) bool {
	const enough, giveUp = 2, 25 * time.Second
	live := keep(v.panel, func(w *witness) bool { return w.Flow.Live && !w.Flow.Echo && w.since(ended).N > 0 })
	seen := keep(live, func(w *witness) bool { return w.Flow.Traced > ended })
	if v.Finding.Kind == atEnd || v.Finding.Kind == 0 && v.Suspect.isEnd() || len(seen) >= min(enough, len(live)) || v.watched(ended) > max(giveUp, quiet+v.Patience/2) {
		return true
	}
	for _, w := range spread(live, 2*enough) {
		w.Traced &^= 1
		v.trace(w, 0)
	}
	return false
}
