package solve

import (
	"math"
	"slices"
	"time"
)

// Where a swing moves only a small part of a place's load, the dose test proves nothing, and heavy loss is capped as a guess.
// But a limit's loss creeps up as it fills, and moves with each trial. Loss that began in one step after a long calm,
// and has kept that level through the whole test, is owed a verdict. It gets no name by that.

// levelFor is how long it must have. Loss that began with no trial on its place needs only undosedFor.
const levelFor = 25 * time.Second

// putOffGuess has a trial that is ending at a limit show its loss first, if that is level. It goes on for a little if need be.
func (v *view) putOffGuess(r *response) {
	if v.Swing.Shown || v.Rested > 0 || !v.testing() || v.Harm != nil {
		return
	}
	lasted := v.plateau(r)
	fromOnset := (v.now.Sub(v.Onset) - lasted).Abs() <= pastStep
	if lasted >= undosedFor {
		// A new trial has yet to tell which flows suffer.
		v.end, v.Owed = notYet, v.inForce(v.Opened) >= shownAfter && (lasted >= levelFor || fromOnset && !v.beganUnderTrials())
	}
}

// plateau returns for how long the tested flows have had one level of loss since a long calm, or 0 if they have not.
func (v *view) plateau(r *response) time.Duration {
	const parts = 4
	load, carried := v.gauges.steady(v.gauges.across(v.selector(v.Suspect)))
	if v.Suspect.isEnd() || carried < settledShare*load || r.rise() >= v.Bracket || v.mayBeRationedHosts() {
		return 0
	}
	before, hurt := splitAtRise(pastOf(v.tested))
	calm, rate := sumOf(before), sumOf(hurt).rate()
	if len(hurt) < parts || calm.N < longCalm || calm.rate() > rate/16 {
		return 0
	}
	began, lasted := hurt[0].At, hurt[len(hurt)-1].At.Sub(hurt[0].At)
	// New flows bring traces, which may be what filled a limit.
	if !slices.ContainsFunc(v.tested, func(w *witness) bool { return began.Sub(w.Flow.Since) > tracedFor+pastStep }) {
		return 0
	}
	if slices.ContainsFunc(v.faults, func(t *trial) bool { return t.Finding.placed() && t.Onset.Sub(began).Abs() <= 3*pastStep }) {
		return 0 // A named fault's echo is level too.
	}
	var spans [parts]count
	for _, b := range hurt {
		spans[min(parts-1, parts*b.At.Sub(began)/lasted)].add(b.Count, 1)
	}
	if slices.ContainsFunc(spans[:], func(c count) bool { return c.K == 0 || offLevel(c, rate) >= v.Witness }) {
		return 0
	}
	return lasted
}

// mayBeRationedHosts reports whether the tested flows go to one target or two, and no other flows to those are seen to be well.
func (v *view) mayBeRationedHosts() bool {
	hosts := reachOf(v.tested).Prefixes
	spared := func(w *witness) bool {
		return slices.Contains(hosts, w.Flow.Prefix) && w.versus(v.base, v.over(v.p)) >= v.Margin
	}
	return len(hosts) <= 2 && !slices.ContainsFunc(slices.Concat(v.panel, v.others), spared)
}

// offLevel is the evidence that a count differs from a rate by more than a changing mix of flows explains.
func offLevel(c count, rate float64) float64 {
	slack := min(rate/3, (1-rate)/5)
	own := min(c.rate(), 0.999)
	return c.versus(own, max(rate-slack, min(own, rate+slack)))
}

// splitAtRise parts a past where its loss rose most surely. It leaves out the count on each side, since either may hold the onset.
func splitAtRise(past []bygone) (before, after []bygone) {
	var early count
	late, best := sumOf(past), math.Inf(-1)
	fit := func(c count) float64 { return c.chance(max(leastBase, min(c.rate(), 0.999))) }
	for i := 1; i < len(past); i++ {
		early.add(past[i-1].Count, 1)
		late.add(past[i-1].Count, -1)
		if sum := fit(early) + fit(late); sum > best && early.rate() < late.rate() {
			best, before, after = sum, past[:i-1], past[i+1:]
		}
	}
	return before, after
}

func sumOf(past []bygone) (sum count) {
	for _, b := range past {
		sum.add(b.Count, 1)
	}
	return sum
}
