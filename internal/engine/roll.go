package engine

import (
	"iter"
	"slices"
	"strings"

	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// roll lists the sites of a cut by name. A file may have thousands, so it sorts only when they change.
type roll struct {
	sites []topo.Site
	order []int
}

func (r *roll) take(reports []*shard.Report) {
	// Each site is compared with the one that it overwrites.
	before, same := r.sites, true
	r.sites = r.sites[:0]
	for _, report := range reports {
		for _, site := range report.Sites {
			same = same && len(r.sites) < len(before) && before[len(r.sites)].Name == site.Name
			r.sites = append(r.sites, site)
		}
	}
	if same && len(r.sites) == len(before) {
		return
	}
	r.order = r.order[:0]
	for i := range r.sites {
		r.order = append(r.order, i)
	}
	slices.SortFunc(r.order, func(a, b int) int { return strings.Compare(r.sites[a].Name, r.sites[b].Name) })
}

func (r *roll) all() iter.Seq[*topo.Site] {
	return func(yield func(*topo.Site) bool) {
		for _, i := range r.order {
			if !yield(&r.sites[i]) {
				return
			}
		}
	}
}
