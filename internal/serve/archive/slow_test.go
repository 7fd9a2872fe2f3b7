package archive

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/series"
)

func TestKnownANodeWithASlowDiskServesSeriesThatLackTheLastSteps(t *testing.T) {
	c := newCluster(t, 1)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	// This one has yet to be written.
	c.now = epoch.Add(25 * time.Second)
	c.count(epoch.Add(10*time.Second), false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	var short error
	if got, err := c.nodes[0].series(ams, 0, time.Minute, 10*time.Second); err == nil && sent(got) != 2 {
		short = fmt.Errorf("it answers with %d probes of 2", sent(got))
	}
	knownbug.Shows(t, `it answers with 1 probes of 2`, short)
}
