package engine

import (
	"cmp"
	"slices"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// Ways says how each prefix fares from a site by each egress, and which of the verdicts' faults it meets on the way.
func (l Lookup) Ways(site string, verdicts []verdict.Verdict) api.SiteWays {
	q := &shard.Question{Topic: shard.AboutWays, Query: api.Query{Site: site}}
	faults := []api.Fault{}
	for i := range verdicts {
		v := &verdicts[i]
		if !v.Open() {
			continue
		}
		faults = append(faults, api.Fault{ID: v.ID, Named: v.State == verdict.Named, Loss: v.Loss, AddedDelayMs: v.AddedDelayMs, Only: v.Only})
		if !canSteerRound(v) {
			continue
		}
		for _, place := range affected.Places(v) {
			q.Places = append(q.Places, place)
			q.IDs = append(q.IDs, v.ID)
		}
	}
	ways := api.SiteWays{Site: site, Egresses: []string{}}
	for _, f := range l.Ask(q) {
		// Other shards know the site's egresses too, as their own agents' peers.
		if f.Ways != nil && len(f.Ways.Prefixes) >= len(ways.Prefixes) {
			ways = *f.Ways
		}
	}
	ways.Faults = faults
	ways.Prefixes = append([]api.PrefixWays{}, ways.Prefixes...)
	for i := range ways.Prefixes {
		row := &ways.Prefixes[i]
		share, listed := l.Atlas.lists.ShareAt(site, row.Prefix)
		if !listed {
			share = 1 / float64(len(ways.Prefixes))
		}
		row.Share = share
		row.Inside, row.InsideShare = l.Atlas.lists.InsideAt(site, row.Prefix)
	}
	slices.SortFunc(ways.Prefixes, func(a, b api.PrefixWays) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), a.Prefix.Compare(b.Prefix))
	})
	return ways
}
