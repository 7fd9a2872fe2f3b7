package state

import (
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
)

// An acknowledgement is no proof that anything is watched: the result may be on a flow that no shard knows.
// So a cut only says which sites are expected. They are as fresh as the results that their shards have placed.

func bySite(a, b SiteTime) int { return cmp.Compare(a.Site, b.Site) }

func findSite(sites []SiteTime, name string) (int, bool) {
	return slices.BinarySearchFunc(sites, SiteTime{Site: name}, bySite)
}

// Lags reports whether a site is expected and late, given the time of its newest placed result.
func (c *Cut) Lags(site string, placed clock.Time) bool {
	_, lags := findSite(c.Lagging, site)
	if !lags && c.Time.Sub(placed) > laggingAfter {
		_, lags = findSite(c.Fleet, site)
	}
	return lags
}

// AsWatched returns the cut to answer from. Placed has the newest placed result of each site that Lags, or 0 for none.
func (c *Cut) AsWatched(placed map[string]clock.Time) Cut {
	watched := *c
	watched.Fleet, watched.Lagging = nil, slices.Clone(c.Lagging)
	newest := make([]clock.Time, len(c.Fleet))
	for i, site := range c.Fleet {
		if at, lags := placed[site.Site]; lags {
			site.Newest = min(site.Newest, cmp.Or(at, c.Time.Add(-unknownAge)))
			if j, listed := findSite(c.Lagging, site.Site); listed {
				watched.Lagging[j] = site
			} else {
				watched.Lagging = append(watched.Lagging, site)
			}
		}
		newest[i] = site.Newest
	}
	slices.SortFunc(watched.Lagging, bySite)
	watched.FreshUntil = cmp.Or(freshUntil(newest), c.FreshUntil)
	return watched
}
