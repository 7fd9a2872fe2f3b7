package archive

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// letGo asks about each node before any of them stops, and swaps the disks of those that may go.
// It wants so many to go, and the first node to have so many probes once every disk has room.
func (c *cluster) letGo(gone int, probes uint64, leaving ...*node) {
	c.Helper()
	brief, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	var allowed []*node
	for _, n := range leaving {
		if n.AwaitSpare(brief, n.addr) == nil {
			allowed = append(allowed, n)
		}
	}
	synctest.Wait() // A question that was given up at the deadline may still be reading a node.
	for _, n := range allowed {
		n.wipe()
	}
	for _, n := range c.nodes {
		n.short = false
	}
	c.nodes[0].keepAll()
	c.settle()
	for _, n := range c.nodes {
		n.share(c.Context())
	}
	if got := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour))); got != probes || len(allowed) != gone {
		c.Errorf("%d nodes went, and %d probes of %d are left", len(allowed), got, probes)
	}
}

func TestTheOnlyNodeThatKeepsMoreIsNotLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := keptLess(t)
		must(0, c.nodes[1].AwaitSpare(t.Context(), "node1"))
		c.nodes[1].short = true
		c.nodes[1].wipe()
		c.settle()
		if err := c.nodes[0].AwaitSpare(t.Context(), "node2"); err == nil || !strings.Contains(err.Error(), "--keep-history 864h") {
			t.Errorf("it gets %v", err)
		}
		c.letGo(0, 48, c.nodes[2])
		c.letGo(1, 48, c.nodes[2])
	})
}

func TestTheOnlyNodeThatHasALostHistoryIsNotLetGo(t *testing.T) {
	for _, compared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
			stray := c.nodes[2]
			var lost series.Block
			lost.Add(series.SlotOf(minute(20), false), series.SiteKey("ams"), &series.Cell{Sent: 100})
			stray.Add(&tier.Addition{Stamp: c.stamp.Add(time.Second), Follows: c.stamp, Series: lost.End()})
			c.settle()
			c.tick()
			if stray.restart(0); compared {
				c.settle()
			}
			c.letGo(0, 102, stray)
			c.letGo(1, 102, stray)
		})
	}
}

func TestTwoRemovalsAtOnceDoNotCountOnEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.nodes[0].short = true
		c.tick()
		c.nodes[0].restart(len(c.log))
		c.letGo(1, 1, c.nodes[1], c.nodes[2])
	})
}

func TestANodeThatStaysAfterAllCountsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.tick()
		must(0, c.nodes[0].AwaitSpare(t.Context(), "node1"))
		time.Sleep(noticeLasts - time.Second)
		if err := c.nodes[0].AwaitSpare(t.Context(), "node0"); err == nil || !strings.Contains(err.Error(), "node1 is leaving too") {
			t.Errorf("the second gets %v", err)
		}
		must(0, c.nodes[0].AwaitSpare(t.Context(), "node1"))
		time.Sleep(noticeLasts + time.Second)
		must(0, c.nodes[0].AwaitSpare(t.Context(), "node0"))
	})
}

func TestTheWaitForACopyThatHangsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.tick()
		c.nodes[1].wipe() // It takes no step after this.
		patient, cancel := context.WithTimeout(t.Context(), 10*stallWait)
		defer cancel()
		if err := c.nodes[0].AwaitSpare(patient, "node0"); err == nil || !strings.Contains(err.Error(), "a disk may hang") {
			t.Errorf("it gets %v", err)
		}
	})
}
