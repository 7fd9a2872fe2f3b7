package archive

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/series"
)

func TestAGapEndsWhereTheFirstQueueBegins(t *testing.T) {
	for _, roomy := range []int{1, 3} {
		c := newCluster(t, 3)
		c.tick()
		for _, n := range c.nodes {
			n.short = true
		}
		for _, n := range slices.Backward(c.nodes) {
			c.tick()
			n.restart(len(c.log))
		}
		for _, n := range c.nodes[:roomy] {
			n.short = false
		}
		c.settle()
		if got := sent(must(c.nodes[0].series(ams, 0, time.Hour, time.Hour))); got != 3 {
			t.Errorf("with room on %d disks it has %d probes of the 3 that were left", roomy, got)
		}
	}
}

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
