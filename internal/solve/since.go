package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A verdict's since has two sources, which err in different ways. Its flows' past holds few probes, so stray losses
// move it by many seconds. A gauge sees all probes, but dates a fault late if another trial has quieted it.
// A date counts as known only where one bears out the other. Otherwise it is the later, by which the fault had surely begun:
// the past may hold other faults' losses, and a provider is charged from this date.

// onsetOf returns the since to show for harm of some rate that the trial's flows date as given, and whether it is known.
func (t *trial) onsetOf(began period, rate float64) (at clock.Time, known bool) {
	const near = 3 * time.Second
	prompt := t.Opened.Sub(t.Onset) <= pastStep
	switch {
	case !t.Live:
		return began.At, began.From != 0
	case t.Symptom == delay:
		return began.At, began.From != 0 && !t.Retry && prompt
	case began.From == 0:
	case t.Finding.Bursts || t.Harm != nil && t.Harm.Bursts:
		return min(began.At, t.Onset), false // Either may have missed the first bursts.
	case rate >= heavy && began.To.Sub(began.From) <= 2*pastStep:
		return began.At, true
	case t.Onset.Sub(began.At).Abs() <= 2*near && prompt:
		return min(max(t.Onset, began.At.Add(-near)), began.At.Add(near)), true
	}
	if t.Retry {
		return max(began.At, min(t.Onset, began.To)), false
	}
	return max(began.At, t.Onset), false
}

// showOnset dates the present spell by a trial's harm. A guess replaces no earlier date.
func (p *problem) showOnset(t *trial, began period, rate float64, now clock.Time) {
	at, known := t.onsetOf(began, rate)
	if p.Ended != nil && at <= p.Ended.To {
		at, known = p.Spell, false // That is the onset of an earlier spell.
	}
	if p.Spell == now || known && at <= p.Spell && (p.verdict().SinceUnknown || !p.placed() && p.life.Pause == 0) {
		p.life.Date(at, !known)
	}
}

// Dates of one fault lie within oneOnset of each other.
const oneOnset = 5 * time.Second

// doubtAgentsDate marks the date of one agent's harm as unknown, once later harm to other agents has joined it.
func (p *problem) doubtAgentsDate() {
	v := p.verdict()
	first := func(o *harm) bool { return o.Place.Kind == agent && o.Began.At.Sub(v.Since).Abs() <= oneOnset }
	later := func(o *harm) bool { return len(o.Reach.Sites) > 1 && o.Began.At.Sub(v.Since) > oneOnset }
	if !p.placed() && slices.ContainsFunc(p.Harms, first) && slices.ContainsFunc(p.Harms, later) {
		p.life.Date(v.Since, true)
	}
}

// dateByName doubts the date of harm with no name, if its first finding lies on other flows and has another onset.
// That harm may have been a sick agent's, or another fault's. An onset that was seen later takes its place.
func (s *Solver) dateByName(p *problem, t *trial) {
	f, v := &t.Finding, p.verdict()
	at, known := t.onsetOf(t.Began, f.Rate)
	if p.placed() || p.life.Pause > 0 || f.Kind != inNetwork || p.Symptom != loss || at.Sub(v.Since).Abs() <= oneOnset ||
		v.Scope != verdict.ScopeReturnPath && p.life.First(func(flow *seam.Flow) bool { return s.acrossAny(flow, f.Holds) }) {
		return
	}
	// An old harm's past no longer holds its onset, and a trial that comes late gives its own start.
	if seen := known || !t.Retry && t.Opened.Sub(t.Onset) <= pastStep; !seen || at < v.Since {
		at = v.Since
	}
	p.life.Date(at, true)
}

// boundOnset gives a new finding an earliest time, if its flows and its gauge both date it long after harm that has no place.
// That harm may be in some of its flows' past, which then shows no calm. With no such time it would have begun with anything.
func (s *Solver) boundOnset(t *trial) {
	const long = 20 * time.Second
	prompt := t.Live && !t.Retry && t.Opened.Sub(t.Onset) <= pastStep && t.Onset.Sub(t.Began.At).Abs() <= oneOnset
	earlier := func(p *problem) bool {
		return p.Symptom == loss && p.open() && !p.placed() && p.life.Pause == 0 && t.Began.At.Sub(p.Began.To) > long
	}
	if t.Symptom == loss && t.Problem == "" && t.Began.From == 0 && prompt && slices.ContainsFunc(s.Problems, earlier) {
		t.Began.From = t.Began.At.Add(-pastStep)
	}
}

// datedByBurst reports whether an unplaced problem may have its date from one of a named fault's bursts, and not from the harm that it shows now.
func (s *Solver) datedByBurst(p *problem) bool {
	return !p.placed() && p.Symptom == loss && s.burstsBehind(&harm{Symptom: loss, Began: p.Began}) != nil
}
