package solve

import "cmp"

// siblingsSufferAlike reports whether the flows that go round a named place now suffer as much as those across it.
// A later fault on their common way back would hide its repair, and the name has no proof left.
func (v *view) siblingsSufferAlike(all, open []*rival) bool {
	// A trial may have moved to a step that few flows take, beside which no rival has flows to show it.
	f, wide := &v.Finding, max(open[0].beside, total(v.others)[v.cell%len(rates)]) >= 2*v.Hurt
	// Beside other faults, light loss on few flows never shows so much.
	faint := v.listed > 1 && v.gain < 2*v.Hurt && v.now.Sub(f.At) > v.Window
	if f.Kind != inNetwork || !v.Live || open[0].isEnd() || !wide && !faint {
		f.Undirected = 0
		return false
	}
	c := v.claimOf(all, open[0])
	b := v.direction(&c, all, open)
	if b.controls < v.Bracket || b.outward() >= v.Bracket {
		f.Undirected = 0
		return false
	}
	v.siblingsInDoubt, f.Undirected = wide, cmp.Or(f.Undirected, v.now)
	return wide && b.controls >= v.Hurt || v.now.Sub(f.Undirected) > blindAfter
}
