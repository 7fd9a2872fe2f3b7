package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// Flows that come to a claim from another address of its first router clear the places before and after it, but not the claim,
// since that address may be another router's. It seldom is. So a run of luck on those flows would name the one place that it cannot clear.

// awaitsLookalikes reports whether such flows seem well, but not yet beyond luck, and has them probed.
func (v *view) awaitsLookalikes(c *claim) bool {
	if !v.Live || v.p > 0.9 || !isEven(v.cell) || len(c.Links) == 0 || v.waited(2*v.Patience) {
		return false
	}
	gain := total(keep(v.others, func(w *witness) bool {
		return !slices.ContainsFunc(c.Links, func(l verdict.Link) bool { return !v.takes(w, l) })
	}))[v.cell]
	if gain > -v.Witness || gain <= -2*v.Sure {
		return false
	}
	v.Open = including(v.Open, place{Kind: arrival, Far: c.Links[0].Far})
	return true
}
