package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// Whether two harms are one fault is told mostly by when they began. A gauge's onset will not do:
// one that few of the hurt flows cross rings a minute late. So harm is dated by those flows' own past.

const (
	// pastStep is the coarsest that shards hold the past.
	pastStep = 8 * time.Second
	// Moves are counted by stirStep for stirSteps. Those of a reroute are seen up to stirLag after it.
	stirStep, stirSteps, stirLag = 5 * time.Second, 72, 25 * time.Second
)

// A period is when harm began: most likely At, and surely from From to To. From is 0 if its flows were never seen well.
type period struct{ From, At, To clock.Time }

func (p period) meets(o period) bool { return p.From <= o.To && o.From <= p.To }

// atOnce reports whether two onsets are as close as gauges put those of one fault.
func (p period) atOnce(o period) bool { return p.At.Sub(o.At).Abs() <= 3*time.Second }

// A bygone is a member's probes from before it was drawn.
type bygone struct {
	At    clock.Time
	Count count
}

// A cure is a place that had a fault for some time.
type cure struct {
	Across      seam.Draw
	From, Until clock.Time
}

func (c *cure) covers(f *seam.Flow, at clock.Time) bool {
	_, crosses := locate(&c.Across, f)
	return crosses && c.lasted(at)
}

func (c *cure) lasted(at clock.Time) bool { return c.From <= at && at <= c.Until.Add(time.Second) }

// crossing returns a test of whether any of the alarm's flows meets a selector.
func (a *alarm) crossing() func(*seam.Draw) bool {
	var addrs addrBits
	for _, h := range a.witnesses {
		addrs.addFlow(h.Flow)
	}
	return func(d *seam.Draw) bool {
		return addrs.mayMeet(d) && slices.ContainsFunc(a.witnesses, func(h seam.Harm) bool { _, ok := locate(d, h.Flow); return ok })
	}
}

// cured lists the named faults that an alarm's flows cross, and that have ended.
func (s *Solver) cured(a *alarm) (cures []cure) {
	crosses := a.crossing()
	for _, in := range s.Problems {
		if in.Symptom != loss || in.open() || len(in.Links) == 0 {
			continue
		}
		for _, p := range in.Holds {
			if d := s.atlas.selector(p); crosses(&d) {
				cures = append(cures, cure{Across: d, Until: in.life.LastHurt})
			}
		}
	}
	return cures
}

// masks lists the places inside the network that an alarm's flows cross, and that a verdict is or was about.
func (s *Solver) masks(a *alarm) (masks []cure) {
	crosses := a.crossing()
	for _, in := range s.Problems {
		if in.Symptom != loss || !in.Wide {
			continue
		}
		places := slices.Clone(in.Holds)
		for _, h := range in.Harms {
			places = including(places, h.Place)
		}
		for _, h := range a.witnesses {
			// A host whose flows are its witnesses was not always lossy.
			if host := h.Flow.Tuple.Dst; in.News && h.Lost == h.Sent && in.life.Watches(host) {
				masks = append(masks, cure{seam.Draw{Dest: host}, in.Began.At.Add(-pastStep), s.Now})
			}
		}
		for _, p := range places {
			if d := s.atlas.selector(p); p.Kind <= stub && crosses(&d) {
				masks = append(masks, cure{d, in.Began.At.Add(-pastStep), cmp.Or(in.verdict().Ended, s.Now)})
			}
		}
	}
	return masks
}

// remask looks again for the masks of a trial that has just moved to a target. Other flows may have rung its alarm.
func (s *Solver) remask(t *trial) {
	if t.Symptom != loss || t.Suspect.Kind != target || t.Aimed != s.Now {
		return
	}
	var a alarm
	for _, m := range t.Members {
		if m.Flow.Tuple.Dst == t.Suspect.Far {
			a.witnesses = append(a.witnesses, seam.Harm{Flow: m.Flow})
		}
	}
	t.Masks = append(t.Masks, s.masks(&a)...)
}

// wasFault reports whether a member's loss at some time is put down to a fault that has ended.
func (t *trial) wasFault(m *member, at clock.Time) bool {
	// Cured only grows, and a long trial has that of every repair.
	for ; m.curesSeen < len(t.Cured); m.curesSeen++ {
		if _, crosses := locate(&t.Cured[m.curesSeen].Across, m.Flow); crosses {
			m.cures = append(m.cures, m.curesSeen)
		}
	}
	return slices.ContainsFunc(m.cures, func(i int) bool { return t.Cured[i].lasted(at) })
}

// pastOf sums the flows' end-to-end probes by time, oldest first: those from before they were drawn, and the trial's own.
func pastOf(ws []*witness) (past []bygone) {
	// Most counts belong to the time of the last one, or to the next.
	i := 0
	add := func(at clock.Time, c count) {
		if i < len(past) && past[i].At < at {
			i++
		}
		if i == len(past) || past[i].At != at {
			var known bool
			i, known = slices.BinarySearchFunc(past, at, func(b bygone, at clock.Time) int { return cmp.Compare(b.At, at) })
			if !known {
				past = slices.Insert(past, i, bygone{At: at})
			}
		}
		past[i].Count.add(c, 1)
	}
	for _, w := range ws {
		recalled := clock.Time(0)
		for _, b := range w.Past {
			add(b.At, b.Count)
			recalled = max(recalled, b.At)
		}
		for _, s := range w.endToEnd() {
			if slotTime(s.At) > recalled {
				add(slotTime(s.At&^1), s.all())
			}
		}
	}
	return past
}

// hurt returns the flows that more likely suffer than not.
func (v *view) hurt(ws []*witness) []*witness {
	return keep(ws, func(w *witness) bool { return w.N > 0 && w.suffers[v.cell] > 0.5 && w.gain[v.cell] > 0 })
}

// withoutWorse leaves out the flows that lose far more than the harm takes, unless they are most. Their replies may cross a named fault, whose past they would tell.
func (v *view) withoutWorse(ws []*witness) []*witness {
	rest := keep(ws, func(w *witness) bool {
		var past count
		for _, b := range w.Past {
			past.add(b.Count, 1)
		}
		return !v.otherwiseHurt(w) && (past.K < 4 || past.rate() < 2*v.over(v.p)) && (!w.dead() || 4*v.p > 1)
	})
	if v.listed <= int(oneIf(v.Joined != 0)) || 2*len(rest) < len(ws) {
		return ws
	}
	return rest
}

// date returns when the flows began to suffer.
func (v *view) date(sufferers []*witness) period {
	if v.Symptom == delay {
		// Round trips of the past are not held. Every probe of a slow flow is slow, so gauges are prompt.
		return period{v.Onset.Add(-v.stretched(2 * v.Patience)), v.Onset, v.Onset.Add(v.Patience)}
	}
	sufferers = v.withoutWorse(v.unshadowed(sufferers))
	past := pastOf(sufferers)
	if len(v.Cured) > 0 && v.Heard > v.Cured[len(v.Cured)-1].Until.Add(v.Patience) {
		for i, b := range past {
			if b.Count.K > 0 && slices.ContainsFunc(sufferers, func(w *witness) bool { return v.wasFault(w.member, b.At) }) {
				past[i].Count.K = 0 // The calm since may be too short to tell the two spells apart.
			}
		}
	}
	p := v.dateBy(past, v.base, v.now)
	if since := slices.IndexFunc(past, func(b bygone) bool { return b.At >= p.At }); since >= 0 && v.listed > 0 && isEven(v.cell) && v.uses(ruleLaterRise) {
		if echo, rose := v.rateBeforeRise(past[since:]); rose && v.over(0.8*v.p) > 1.5*echo {
			return v.dateBy(past[since:], max(echo, v.base), v.now)
		}
	}
	if p.At == v.now {
		// The harm has paused, and the calm since outweighs it.
		for i, b := range slices.Backward(past) {
			if b.Count.versus(v.over(0.8*v.p), v.base) >= v.Witness {
				p = v.dateBy(past[:i+1], v.base, b.At.Add(time.Second))
				break
			}
		}
	}
	if v.Finding.Kind == inNetwork && v.Live && v.p < heavy && v.now.Sub(p.At) < time.Second {
		p.From = 0 // No name comes that soon, so the counts show no onset.
	}
	return p
}

// rateBeforeRise reports whether the loss has plainly doubled at some time, and returns what it was before.
// Beside a named fault, that part may be its echo, which a second fault has come on top of.
func (v *view) rateBeforeRise(past []bygone) (rate float64, rose bool) {
	var before, after count
	for _, b := range past {
		after.add(b.Count, 1)
	}
	steady, most := after.rate(), v.Outward
	for _, b := range past {
		before.add(b.Count, 1)
		after.add(b.Count, -1)
		if before.K == 0 || after.rate() < 2*before.rate() {
			continue
		}
		if gain := before.versus(before.rate(), steady) + after.versus(after.rate(), steady); gain > most {
			most, rate, rose = gain, before.rate(), true
		}
	}
	return rate, rose
}

// dateBy dates the harm that came on top of a base, and went on until some time.
func (v *view) dateBy(past []bygone, base float64, until clock.Time) period {
	past = append(slices.Clip(past), bygone{At: until})
	// since[i] is the evidence that they have suffered from past[i] on.
	since := make([]float64, len(past))
	best := len(past) - 1
	for i := best - 1; i >= 0; i-- {
		if since[i] = since[i+1] + past[i].Count.versus(v.over(0.8*v.p), base); since[i] > since[best] {
			best = i
		} else if since[i] < since[best]-v.Margin && past[best].At.Sub(past[i].At) > 3*pastStep {
			// What lies before so long a calm is an earlier spell.
			past, since, best = past[i:], since[i:], best-i
			break
		}
	}
	most := since[best]
	p := period{At: past[best].At}
	for i, b := range slices.Backward(past) {
		if since[i] >= most-v.Margin/2 {
			p.From, p.To = b.At.Add(-pastStep/2), max(p.To, min(b.At.Add(pastStep), v.now))
			if i == 0 {
				p.From = 0
			}
		}
	}
	if v.Onset > p.At && v.Onset.Sub(p.At) <= pastStep && best+1 < len(past) && v.Onset < past[best+1].At {
		p.At = v.Onset // The gauge is finer.
	}
	return p
}

// A stir counts the flows that got another path in one stirStep.
type stir struct {
	At    clock.Time
	Moves int
}

func (s *Solver) noteMoves(cut *seam.Cut) {
	if n := len(s.Stirs); n == 0 || s.Now.Sub(s.Stirs[n-1].At) >= stirStep {
		s.Stirs = append(s.Stirs[max(0, n+1-stirSteps):], stir{At: s.Now})
	}
	const mappingSteps = 4 // The first moves only put right what agents had guessed.
	for i := 0; len(s.Stirs) > mappingSteps && i < len(cut.Reports); i++ {
		s.Stirs[len(s.Stirs)-1].Moves += cut.Reports[i].Moves
	}
}

// stirredBefore reports whether routes changed in the minutes before a delay was noticed. One that few flows have is noticed that late.
func (s *Solver) stirredBefore(at clock.Time) bool {
	for ago := time.Duration(0); ago <= history; ago += stirLag {
		if s.stirred(at.Add(-ago)) {
			return true
		}
	}
	return false
}

// stirred reports whether far more routes changed about then than usually do. Ways back, which no trace shows, will have too.
func (s *Solver) stirred(at clock.Time) bool {
	var all []int
	moves, steps := 0, 0
	for _, st := range s.Stirs {
		if all = append(all, st.Moves); st.At >= at.Add(-stirLag) && st.At <= at.Add(stirLag) {
			moves, steps = moves+st.Moves, steps+1
		}
	}
	slices.Sort(all)
	return steps > 0 && moves > 2+3*steps*all[len(all)/2]
}

// relapsed reports whether heavy loss is back on the flows of a name that has just cleared. That was shown to be no limit.
func (t *trial) relapsed() bool {
	return t.Alarmed > heavy && slices.ContainsFunc(t.Cured, func(c cure) bool {
		return t.Onset > c.Until && !slices.ContainsFunc(t.Members, func(m *member) bool { return m.Seed && !c.covers(m.Flow, c.Until) })
	})
}
