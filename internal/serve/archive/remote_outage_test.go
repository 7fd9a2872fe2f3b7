package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/series"
)

func TestRemoteWriteWaitsWhileShardsOweTheTimeBeforeAnOutage(t *testing.T) {
	c := newCluster(t, 1)
	c.now = minute(5)
	for second := range 40 {
		if c.now = c.now.Add(time.Second); second <= 30 {
			c.count(epoch, true, series.Cell{}, series.Watched.Of(0))
		}
		if c.settle(); c.nodes[0].settled(c.hasty, minute(5), c.now) != (second > 35) {
			t.Fatalf("it is wrong after %d s", second)
		}
	}
}
