package incident

import (
	"slices"
	"time"
)

// BurstLoss returns the witnesses' mean loss up to their last harm if that comes in short, heavy spells, and else 0.
// It is not known while their counts hold no spell.
func (in *Incident) BurstLoss() (mean float64, known bool) {
	const longest = 5 * time.Second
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
	// Each slot counts once, since probes are stepped up while there is harm.
	for _, o := range s[:last[1]+1] {
		mean += o.Count.rate() / float64(last[1]+1)
	}
	if max(lasted/time.Duration(len(spells)), s[last[1]].At.Sub(s[last[0]].At)) > longest || during.rate() < max(clumpedUnder, 1.5*mean) {
		return 0, true
	}
	return max(0, mean-g.Baseline) / (1 - g.Baseline), true
}
