package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/series"
)

func TestDisksThatAreAllShortCanBeSwappedInTurn(t *testing.T) {
	// A node that restarts while it is short has lost its queue.
	for restarts, want := range map[bool]uint64{false: 6, true: 5} {
		c := newCluster(t, 3)
		count := func() {
			c.now = c.now.Add(time.Minute)
			c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
			c.settle()
		}
		count()
		count()
		for _, n := range c.nodes {
			n.short = true
		}
		count()
		for _, n := range c.nodes {
			if restarts {
				n.restart(len(c.log))
			}
		}
		for _, n := range c.nodes {
			n.short = false
			n.wipe()
			if count(); n.Behind() != nil {
				t.Fatalf("with restarts (%v): %v", restarts, n.Behind())
			}
		}
		c.wantSent("on the new disks", time.Hour, want, time.Minute, time.Hour)
	}
}
