package solve

import "slices"

// longWell reports whether the suspect's gauges saw it well for long, whatever flows crossed it then.
// An agent that restarts, or whose host is renumbered, replaces all of its own.
func (v *view) longWell() bool {
	const seconds, mostLost = 20, 0.02
	return slices.ContainsFunc(v.gauges.across(v.selector(v.Suspect)), func(l *lane) bool {
		return slices.ContainsFunc(l.gauges[:], func(g *gauge) bool {
			return g != nil && g.Rate > 0 && g.Meters[loss].Calm.N > seconds*g.perSecond() && g.Meters[loss].Calm.rate() < mostLost
		})
	})
}
