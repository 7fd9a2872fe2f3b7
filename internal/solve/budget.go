package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Looks take most of the solver's CPU, so they have a budget. It counts members and evidence time, so that twins choose alike.
// A fleet that keeps within it has every look that is due. See journal/a-budget-for-looks.md.

const (
	// rivalsCost is how much dearer a member is in a look that weighs rivals, than in one that only screens the panel.
	rivalsCost = 3
	// lookCredit is how much unused budget is kept, so that a small fleet has every look while a fault and its echoes are young.
	lookCredit = 5 * time.Second
	// stepLooks is the most budget that one step may use. A slow solver has long steps, which would earn it more looks, and so grow longer still.
	stepLooks = 750 * time.Millisecond
)

// afford returns those of the due trials that the budget allows in a step that began at before.
// The most overdue go first, so every trial's rest is stretched alike and none starves.
func (s *Solver) afford(c *court, due []*trial, before clock.Time) []*trial {
	overdue := func(t *trial) float64 { return s.Now.Sub(max(t.Looked, t.Opened)).Seconds() / t.rest(c) }
	slices.SortStableFunc(due, func(a, b *trial) int { return cmp.Compare(overdue(b), overdue(a)) })
	s.Spent = max(s.Spent, before.Add(-lookCredit))
	afforded, most := due[:0], s.Spent.Add(stepLooks)
	for _, t := range due {
		switch {
		case !t.Live:
			// A recording has no time to keep up with.
		case s.Spent >= min(s.Now, most) && !t.mustLook(c):
			continue
		default:
			s.Spent = s.Spent.Add(time.Duration(t.lookCost() / s.params.Looks * float64(time.Second)))
		}
		afforded = append(afforded, t)
	}
	if len(afforded) < len(due) {
		s.Spent = max(s.Spent, s.Now) // What a long step could not use is not kept for the next.
	}
	return afforded
}

// mustLook reports whether the trial is looked at even on credit. One that is evicted ends only at a look, and a verdict rests on its trial's last.
func (t *trial) mustLook(c *court) bool {
	return t.Evicted || t.Problem != "" && c.now.Sub(t.Looked) >= c.Patience
}

// lookCost is about what the trial's next look takes, in members screened.
func (t *trial) lookCost() float64 {
	if t.testing() && !t.Hopeful && !t.Leaning {
		return float64(len(t.Members))
	}
	return rivalsCost * float64(len(t.Members))
}

// rest is how long a trial should go without a look, against others. Names come soonest, for a given budget,
// if each rests for the root of its look's cost over its promise. See journal/which-look-first.md.
func (t *trial) rest(c *court) float64 { return math.Sqrt((1 + t.lookCost()) / t.promise(c)) }

// These are about how often a second a trial's probes let it name a fault, move, or first lean to a way out, as counted in a large fleet.
const (
	promiseLeaningYoung, promiseLeaning, promiseLeaningStuck = 0.3, 0.13, 0.02
	// Most harm is an echo or a sick host's.
	promiseHopeful, promiseHopefulStuck = 0.025, 0.005
	// A fault that the first probes do not show seldom shows later.
	promiseUnheard, promiseCalm = 0.05, 0.002
	// A finding may yet narrow, or else only end or move, or else is no news.
	promiseNarrowing, promiseNamed, promiseQuiet = 0.005, 0.002, 0.0002
	// Harm at an end is seldom news, so it has only this part of each.
	promiseOfEnds = 0.2
	// firstProbes is how long a panel must be probed to show a loss of a few percent.
	firstProbes = time.Second
)

// promise is how much there is to gain from looking at the trial.
func (t *trial) promise(c *court) float64 {
	switch {
	case t.holding(c.now) && t.Problem == "":
		return promiseQuiet
	case t.holding(c.now):
		return promiseNamed
	case t.Finding.placed():
		return promiseNarrowing
	case t.Suspect.isEnd():
		return promiseOfEnds * t.promiseOfTest(c)
	}
	return t.promiseOfTest(c)
}

func (t *trial) promiseOfTest(c *court) float64 {
	// A trial that keeps moving must not stay young.
	age := max(c.inForce(t.Aimed), c.inForce(t.Opened)/2)
	young, stuck := age < c.Patience, age >= 2*c.Patience
	leaning := t.Leaning || t.onTrail(c.now)
	switch {
	case leaning && young:
		return promiseLeaningYoung
	case leaning && !stuck:
		return promiseLeaning
	case leaning:
		return promiseLeaningStuck
	case young && t.Heard < t.Aimed.Add(c.late+firstProbes):
		return promiseUnheard
	case t.Hopeful && !stuck:
		return promiseHopeful
	case t.Hopeful:
		return promiseHopefulStuck
	}
	return promiseCalm
}
