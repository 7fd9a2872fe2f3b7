package server

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

// lookRate has 40 controllers read each second for a minute, and returns the looks that they cause each second.
func lookRate(cost, cutEvery time.Duration, watching bool) float64 {
	sites, start := make([]siteLook, 40), time.Now()
	allowed, looks := &newClasses(4).controllers, 0
	for i := range 60 * len(sites) {
		since := time.Duration(i) * time.Second / time.Duration(len(sites))
		now, counted, l := start.Add(since), clock.Time(since.Truncate(cutEvery)), &sites[i%len(sites)]
		if l.due(now, counted, lifeOfReading(allowed.spend(0, now) > 0, watching)) {
			l.taken, l.ways.AsOf = now, counted
			allowed.spendAtMost(cost, watchingLife, now)
			looks++
		}
	}
	return float64(looks) / 60
}

func TestControllersCauseFewerLooksWhenTheyAreCostlyOrCutsAreSlow(t *testing.T) {
	for _, c := range []struct {
		cost, cutEvery time.Duration
		watching       bool
		least, most    float64
	}{
		{time.Millisecond, time.Second / 4, true, 40, 40},
		{20 * time.Millisecond, time.Second / 4, false, 20, 21},
		{20 * time.Millisecond, time.Second / 4, true, 13, 15},
		{time.Millisecond, 10 * time.Second, false, 4, 4},
	} {
		if got := lookRate(c.cost, c.cutEvery, c.watching); got < c.least || got > c.most {
			t.Errorf("%+v: %v looks a second", c, got)
		}
	}
}

func TestAControllerNeedsNeitherThePagesAllowanceNorOtherSitesShards(t *testing.T) {
	c := newCluster(t, 1, Config{})
	own := tier.ID(shard.Of("ams"))
	c[0].settings.Tamper = func(copied *tier.Copy, it *tier.Item) *tier.Item {
		if copied.ID == (own+1)%shard.Count {
			c[0].stalling.RLock()
			defer c[0].stalling.RUnlock()
		}
		return it
	}
	c.start()
	egress := testBatch(evidence.Vantage("ams", "transit"), 1, 0)
	egress.Hello.Site = "ams"
	c.do(post(testBatch("ams", 1, 0)), nil)
	c.do(post(egress), nil)
	c.settle()
	c[0].stall()
	c[0].classes.readers.spend(time.Hour, time.Now())

	var ways api.SiteWays
	c.do(get(api.PathEgresses+"?site=ams"), &ways)
	if len(ways.Egresses) != 1 {
		t.Errorf("it read %+v", ways)
	}
	if refusal := asRefusal(c.try(get(api.PathAgents), nil)); !refusal.ThisNode {
		t.Errorf("another reader got %+v", refusal)
	}
}
