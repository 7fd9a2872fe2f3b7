package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

func TestRemoteWriteWaitsWhileShardsOweTheTimeBeforeAnOutage(t *testing.T) {
	c := newCluster(t, 1)
	c.now = minute(5)
	for second := range 200 {
		// The agents' backlog comes out a wide shard's round later.
		if c.now = c.now.Add(time.Second); second <= 30 || second == 95 {
			c.count(epoch, true, series.Cell{}, series.Watched.Of(0))
		}
		if c.settle(); c.nodes[0].settled(c.hasty, minute(5), c.now) != (second > 185) {
			t.Fatalf("it is wrong after %d s", second)
		}
	}
}

func TestOneOutageAfterAnotherHoldsRemoteWriteUpForTenMinutesAtMost(t *testing.T) {
	c, now := newCluster(t, 1), present
	c.count(epoch, true, series.Cell{}, series.Watched.Of(0))
	c.settle()
	for i := range 15 {
		now.Watermark = minute(3).Add(time.Duration(i) * time.Minute)
		now.Outages = append(now.Outages, verdict.Spell{From: now.Watermark.Add(-time.Minute), To: now.Watermark})
		if c.nodes[0].ripe(c.hasty, now, epoch) != (i > 10) {
			t.Fatalf("it is wrong after %d minutes", i)
		}
	}
}

func TestRemoteWriteWaitsForMostSitesForTenMinutesAtMost(t *testing.T) {
	c, now := newCluster(t, 1), present
	c.count(minute(30), true, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	for name, want := range map[string]struct {
		cutOff, minute, watermark int
		ripe                      bool
	}{
		"they are away":               {5, 6, 15, false},
		"they went during it":         {5, 5, 8, false},
		"they are gone":               {5, 13, 16, true},
		"they are always late":        {6, 4, 16, true},
		"they went before it was due": {7, 5, 10, false},
		"they went after it was due":  {8, 5, 10, true},
	} {
		if now.CutOff, now.Watermark = minute(want.cutOff), minute(want.watermark); c.nodes[0].ripe(c.hasty, now, minute(want.minute)) != want.ripe {
			t.Errorf("it is wrong when %s", name)
		}
	}
}

func TestKnownTheFirstSiteBackFromALongOutageSetsRemoteWriteOff(t *testing.T) {
	c, now := newCluster(t, 1), present
	c.count(minute(14), true, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	var early error
	if now.CutOff, now.Watermark = minute(1), minute(15); c.nodes[0].ripe(c.hasty, now, minute(12)) {
		early = errors.New("a minute is sent before most sites are back")
	}
	knownbug.Shows(t, `a minute is sent before most sites are back`, early)
}

// Each Export is a leader that has just started. It has one look at the cluster.
func TestALeaderThatHasJustStartedWaitsOnlyForAnOutage(t *testing.T) {
	for name, want := range map[string]struct {
		outages  []verdict.Spell
		exported clock.Time
	}{
		"no outage":                 {nil, minute(8)},
		"one that is long over":     {[]verdict.Spell{{From: minute(1), To: minute(3)}}, minute(8)},
		"one that has just ended":   {[]verdict.Spell{{From: minute(6), To: minute(9)}}, minute(4)},
		"one soon after the former": {[]verdict.Spell{{From: minute(4), To: minute(5)}, {From: minute(6), To: minute(9)}}, minute(2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, now := newCluster(t, 1), present
			c.count(epoch, true, series.Cell{}, series.Watched.Of(0))
			c.settle()
			must(c.nodes[0].exported(t.Context()))
			c.count(minute(9), true, series.Cell{}, series.Watched.Of(0))
			c.settle()
			c.now, now.Watermark, now.Outages = minute(10), minute(10), want.outages
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			looks := 0
			c.nodes[0].Export(ctx, Remote{}, func(context.Context) (Present, bool) {
				if looks++; looks > 1 {
					stop()
				}
				return now, looks == 1
			})
			if got := c.nodes[0].Exported(); got != want.exported {
				t.Errorf("it has sent up to %v", got.Std())
			}
		})
	}
}

func TestRemoteWriteSkipsNoMinuteWhileNothingComes(t *testing.T) {
	c, now := newCluster(t, 1), present
	c.count(epoch, true, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	if now.Watermark = minute(30); !c.nodes[0].ripe(c.hasty, now, epoch) || c.nodes[0].ripe(c.hasty, now, minute(1)) {
		t.Error("it holds the last minute back, or passes one that a backlog may fill")
	}
}

func TestANewVoterThatHearsNobodyMakesRemoteWriteSkipNothing(t *testing.T) {
	c := newCluster(t, 3)
	c.count(epoch, true, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	must(c.nodes[0].exported(t.Context()))
	c.now, c.nodes[0].down, c.nodes[1].down = minute(5), true, true
	must(c.nodes[2].exported(t.Context()))
	c.nodes[0].down = false
	if got := must(c.nodes[0].exported(t.Context())); got != epoch {
		t.Errorf("the leader goes on from %v", got.Std())
	}
}
