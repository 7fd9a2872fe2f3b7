package solve

// longWell reports whether the suspect's gauges saw it well for long, whatever flows crossed it then.
// An agent that restarts, or whose host is renumbered, replaces all of its own.
func (v *view) longWell() bool {
	const seconds, mostLost = 20, 0.02
	for _, l := range v.gauges.across(v.selector(v.Suspect)) {
		for g := range v.gauges.fedBy(l) {
			if calm := g.Meters[loss].Calm; g.Rate > 0 && calm.N > seconds*g.perSecond() && calm.rate() < mostLost {
				return true
			}
		}
	}
	return false
}
