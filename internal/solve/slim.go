package solve

import "slices"

// slim drops the members that a trial no longer probes, once it has settled on a host that was always lossy.
// Such a trial lasts as long as its host does, and a network has many, so its few hundred members would come to be most of the solver's memory and time.
// journal/memory-over-an-hour.md has the figures.
func (t *trial) slim(c *court) {
	f := &t.Finding
	if !t.Live || !f.Quiet || f.Undosed || t.Suspect.Kind != target || !t.holding(c.now) || c.now.Sub(f.At) < c.Term || len(t.Members) <= 2*c.Controls {
		return
	}
	probed := func(m *member) bool { return slices.ContainsFunc(m.Arms, func(a *arm) bool { return a.Rate > 0 }) }
	spare := c.Controls
	t.Members = slices.DeleteFunc(slices.Clone(t.Members), func(m *member) bool {
		if probed(m) {
			return false
		}
		// Some others to the same host stay, to be probed if those flows end.
		if m.Flow.Live && m.Flow.Tuple.Dst == t.Suspect.Far && spare > 0 {
			spare--
			return false
		}
		delete(t.members, m.Flow.ID)
		return true
	})
	t.Members, t.chart = slices.Clip(t.Members), nil
}
