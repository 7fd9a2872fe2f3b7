package archive

import (
	"testing"
	"time"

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
		for _, age := range []int{0, 8, 30} {
			cluster.age(age)
			if r := must(cluster.nodes[0].Report(cluster.hasty, now, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.Minutes != c.minutes {
				t.Errorf("%s: after %d more hours it is charged %v minutes", name, age, r.Minutes)
			}
		}
	}
}

func (c *cluster) age(hours int) {
	for range hours {
		c.now = c.now.Add(time.Hour)
		c.tick()
	}
	c.settle()
}

// The incident has had no version for days when the cluster is down for 4 minutes. The link is sound for 90 s of those.
func TestAnOutageInAnOldIncidentReadsTheSameAtAnyAge(t *testing.T) {
	const began = 2 * 24 * 60
	c, versions := newCluster(t, 1), life("v-1", 0, began+10, []uint32{1}, repaired)
	c.commit(nil, versions[0])
	c.age(48)
	count := func(slot int) {
		cell := series.Cell{Sent: 1000, Lost: 100}
		if slot >= 20 && slot < 29 {
			cell.Lost = 0
		}
		c.count(minute(began).Add(time.Duration(slot)*series.Narrow), false, cell, series.LinkKey(hop(1), hop(2)))
	}
	for slot := range 60 {
		count(slot)
	}
	c.age(30)
	c.commit(nil, versions[1])
	now := present
	now.Outages = []verdict.Spell{{From: minute(began + 2), To: minute(began + 6)}}
	check := func(when string) {
		c.settle()
		if r := must(c.nodes[0].Report(c.hasty, now, 1, api.Period{From: minute(began), To: minute(began + 10)})); r.Minutes != 8.5 {
			t.Errorf("%s it is charged %v minutes", when, r.Minutes)
		}
	}
	check("after a day")
	count(15)
	check("after a late backlog")
	c.age(30)
	check("once that has expired too")
}
