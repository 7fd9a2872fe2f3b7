package archive

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// The cluster is down from minute 12 to 18 of an incident of 10, while some other site goes on probing.
func TestAnOutageOfTheClusterIsChargedOnlyIfTheLinkShowsHarm(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile series.Cell
		minutes   float64
	}{
		"the harm goes on":       {series.Cell{Sent: 1000, Lost: 100}, 10},
		"too few probes to tell": {series.Cell{Sent: 5}, 10},
		"the link is sound":      {series.Cell{Sent: 1000, Lost: 1}, 4},
		"nobody probes the link": {series.Cell{}, 4},
	} {
		cluster := newCluster(t, 1)
		for n := 10; n < 20; n++ {
			cell := series.Cell{Sent: 1000, Lost: 100}
			if n >= 12 && n < 18 {
				cell = c.meanwhile
			}
			cluster.count(minute(n), true, cell, series.LinkKey(hop(1), hop(2)))
			cluster.count(minute(n), true, series.Cell{Sent: 100}, series.SiteKey("fra"))
		}
		cluster.reportOn(life("v-1", 10, 20, []uint32{1}, repaired)...)
		now := present
		now.Outages = []verdict.Spell{{From: minute(12), To: minute(18)}}
		if r := must(cluster.nodes[0].Report(cluster.hasty, now, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.Minutes != c.minutes {
			t.Errorf("%s: it is charged %v minutes", name, r.Minutes)
		}
	}
}
