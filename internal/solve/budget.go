package solve

import (
	"cmp"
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
)

// afford returns those of the due trials that the budget allows in a step that began at before.
// The most overdue go first, so every trial's rest is stretched alike and none starves.
func (s *Solver) afford(c *court, due []*trial, before clock.Time) []*trial {
	overdue := func(t *trial) float64 { return s.Now.Sub(max(t.Looked, t.Opened)).Seconds() / t.rest(c).Seconds() }
	slices.SortStableFunc(due, func(a, b *trial) int { return cmp.Compare(overdue(b), overdue(a)) })
	s.Spent = max(s.Spent, before.Add(-lookCredit))
	afforded := due[:0]
	for _, t := range due {
		switch {
		case !t.Live:
			// A recording has no time to keep up with.
		case s.Spent >= s.Now && !t.mustLook(c):
			continue
		default:
			s.Spent = s.Spent.Add(time.Duration(t.lookCost() / s.params.Looks * float64(time.Second)))
		}
		afforded = append(afforded, t)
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

// rest is how long a trial can go without a look and lose little. Only a young trial of harm on a way out has much to gain from the next slot.
func (t *trial) rest(c *court) time.Duration {
	age := c.inForce(t.Aimed)
	swings := len(t.Swing.Turns) > 0 && !t.Dosed
	switch {
	case t.Looked <= t.Aimed:
		return slotLength // Its first look orders its probes.
	case t.holding(c.now) && t.Problem == "" && t.Suspect.Kind == target:
		return 24 * slotLength // It is no news, and hides only one host's flows.
	case t.holding(c.now):
		return 8 * slotLength
	case t.Finding.placed() && !swings:
		return 4 * slotLength
	case t.Suspect.isEnd():
		return 4 * slotLength
	case t.Leaning && age < 2*c.Patience, t.Hopeful && age < c.Patience/2:
		return slotLength
	case swings, t.Leaning, age < c.Patience/2:
		return 2 * slotLength
	}
	return 4 * slotLength
}
