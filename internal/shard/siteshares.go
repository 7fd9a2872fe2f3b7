package shard

import (
	"net/netip"

	"hopscope/internal/model/plan"
)

// siteWeights indexes a list of targets by what each weighs at one site.
type siteWeights struct {
	byPrefix map[netip.Prefix][]int32
	// atSite sums the weights that name a site, and anywhere those of the targets that name none.
	atSite   map[string]float64
	anywhere float64
}

func siteWeightsOf(targets []plan.Target) *siteWeights {
	w := &siteWeights{byPrefix: make(map[netip.Prefix][]int32, len(targets)), atSite: map[string]float64{}}
	for i, t := range targets {
		prefix := t.Prefix.Masked()
		w.byPrefix[prefix] = append(w.byPrefix[prefix], int32(i))
		if t.Sites == "" {
			w.anywhere += t.Weight
		}
		for site, weight := range t.Sites.All() {
			w.atSite[site] += weight
		}
	}
	return w
}

// ShareAt returns a prefix's part of a site's traffic, and whether the list says.
func (l *Lists) ShareAt(site string, prefix netip.Prefix) (share float64, listed bool) {
	if l.siteWeights == nil {
		return 0, false
	}
	w := l.siteWeights()
	total := w.atSite[site] + w.anywhere
	if w.byPrefix[prefix] == nil || total == 0 {
		return 0, false
	}
	for _, i := range w.byPrefix[prefix] {
		t := &l.Targets[i]
		weight := t.Weight
		if t.Sites != "" {
			weight, _ = t.Sites.At(site)
		}
		share += weight / total
	}
	return share, true
}
