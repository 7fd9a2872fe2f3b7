package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/series"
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
	var held pause
	for i := range 15 {
		if held.follow(epoch.Add(time.Duration(i) * time.Minute)); held.overdue() != (i > 10) || held.resumed != held.last {
			t.Fatalf("after %d minutes: %+v", i, held)
		}
	}
}
