package solve

// siblingsSufferAlike reports whether the flows that go round a named place now suffer as much as those across it.
// A later fault on their common way back would hide its repair, and the name has no proof left.
func (v *view) siblingsSufferAlike(all, open []*rival) bool {
	if v.Finding.Kind != inNetwork || v.Finding.TwoWay || !v.Live || open[0].isEnd() || open[0].beside < 2*v.Hurt {
		return false
	}
	c := v.claimOf(all, open[0])
	b := v.direction(&c, all, open)
	return b.controls >= v.Hurt && b.outward() < v.Bracket
}
