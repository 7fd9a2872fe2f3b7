package listfile

import (
	"maps"
	"slices"

	"hopscope/internal/model/plan"
)

const (
	// A list that loses over mostShrinkage of its entries was more likely cut short than edited.
	mostShrinkage = 0.25
	// Up to editedByHand entries may go from any list, or each edit of a short one would need a confirmation.
	editedByHand = 10
)

// LosesMuch reports whether a change needs an operator's word.
func LosesMuch(had, lost int) bool {
	return lost > editedByHand && float64(lost) > mostShrinkage*float64(had)
}

// GuttedSite returns a site that loses much of the lines that it had, or "". A line for all sites counts for each that is listed or active.
func GuttedSite(old, next []plan.Target, active []string) (site string, had, has int) {
	before, shared := linesBySite(old)
	after, everywhere := linesBySite(next)
	for _, site := range slices.Concat(slices.Sorted(maps.Keys(before)), active) {
		if had, has := before[site]+shared, after[site]+everywhere; LosesMuch(had, had-has) {
			return site, had, has
		}
	}
	return "", 0, 0
}

func linesBySite(targets []plan.Target) (lines map[string]int, everywhere int) {
	lines = map[string]int{}
	for _, t := range targets {
		if t.Sites == "" {
			everywhere++
		}
		for site := range t.Sites.All() {
			lines[site]++
		}
	}
	return lines, everywhere
}
