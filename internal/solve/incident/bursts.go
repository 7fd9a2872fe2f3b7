package incident

import (
	"slices"
	"time"
)

// BurstLoss returns the witnesses' mean loss if that comes in short, heavy spells, and 0 if it is steady. Their counts may show neither.
func (in *Incident) BurstLoss() (mean float64, known bool) {
	const longest = 5 * time.Second
	// Any loss takes one or two probes in a row, and new witnesses may have sent no more.
	const fewestLost = 3
	if len(in.Groups) == 0 {
		return 0, false
	}
	g := in.Groups[max(0, slices.IndexFunc(in.Groups, func(g *group) bool { return g.Placed }))]
	var all []series
	for _, w := range keep(g.Members, func(w *witness) bool { return w.crosses() && w.Cover == 0 }) {
		all = append(all, w.counts().from(in.Verdict.Since))
	}
	s := pool(all)
	if len(s) == 0 {
		return 0, false
	}
	spells := segment(s, g.Baseline, clumpedUnder, g.Rate*g.Share).spells
	if len(spells) == 0 {
		return 0, false
	}
	last := spells[len(spells)-1]
	var during count
	var lasted time.Duration
	for _, spell := range spells {
		during.add(s[spell[0] : spell[1]+1].sum())
		lasted += s[spell[1]].At.Sub(s[spell[0]].At)
	}
	if time.Duration(last[1]-last[0])*slotLength > longest {
		return 0, true
	}
	if during.Bad < fewestLost {
		return 0, false
	}
	// Steady loss has a bad second now and then. That holds few of its losses, and a burst holds most.
	rest := count{s.sum().Sent - during.Sent, s.sum().Bad - during.Bad}
	if len(spells) == 1 && rest.Bad-g.Baseline*rest.Sent > 2*during.Bad && rest.exceeds(g.Baseline) >= sure {
		return 0, true
	}
	// Without a pause for each burst, the first few would read as one outage.
	end := s[last[1]].At
	if len(spells) > 1 {
		end = end.Add(min(max(longest, in.Pause), mostHold))
	}
	mean = s[:len(s)-len(s.from(end+1))].overTime()
	if lasted/time.Duration(len(spells)) > longest || during.rate() < max(clumpedUnder, 1.5*mean) {
		return 0, false
	}
	return max(0, mean-g.Baseline) / (1 - g.Baseline), true
}

// overTime is the mean rate of bad probes. Each slot counts once, since probes are stepped up while there is harm.
// But one with far fewer than the rest may hold nothing but losses, whose neighbours have yet to be counted.
func (s series) overTime() float64 {
	var sum count
	full := s.sum().Sent / float64(len(s)) / 4
	for _, o := range s {
		weight := min(1, o.Count.Sent/full)
		sum.add(count{weight, weight * o.Count.rate()})
	}
	return sum.rate()
}
