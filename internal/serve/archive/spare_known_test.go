package archive

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// letGo asks about each node before any of them stops, and swaps the disks of those that may go.
// It says what the first node then lacks of so many probes, once every disk has room.
func (c *cluster) letGo(probes uint64, leaving ...*node) error {
	brief, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	var allowed []*node
	for _, n := range leaving {
		if n.AwaitSpare(brief, n.addr) == nil {
			allowed = append(allowed, n)
		}
	}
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
	if got := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour))); got != probes {
		return fmt.Errorf("%d probes of %d are left", got, probes)
	}
	return nil
}

func TestKnownTheOnlyNodeThatKeepsMoreIsLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := keptLess(t)
		c.nodes[1].short = true
		c.nodes[1].wipe()
		c.settle()
		knownbug.Shows(t, `\d probes of 48 are left`, c.letGo(48, c.nodes[2]))
	})
}

func TestKnownTheOnlyNodeThatHasInheritedIsLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		stray := c.nodes[2]
		var lost series.Block
		lost.Add(series.SlotOf(minute(20), false), series.SiteKey("ams"), &series.Cell{Sent: 100})
		stray.Add(&tier.Addition{Stamp: c.stamp.Add(time.Second), Follows: c.stamp, Series: lost.End()})
		c.settle()
		c.tick()
		stray.restart(0)
		c.settle()
		knownbug.Shows(t, `2 probes of 102 are left`, c.letGo(102, stray))
	})
}

// A node that is being removed, unlike a drained one, does not say that it is leaving.
func TestKnownTwoRemovalsAtOnceCountOnEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.nodes[0].short = true
		c.tick()
		c.nodes[0].restart(len(c.log))
		knownbug.Shows(t, `0 probes of 1 are left`, c.letGo(1, c.nodes[1], c.nodes[2]))
	})
}

func TestKnownTheWaitForACopyThatHangsHasNoEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.tick()
		c.nodes[1].wipe() // It takes no step after this.
		patient, cancel := context.WithTimeout(t.Context(), 10*stallWait)
		defer cancel()
		var wrong error
		switch err := c.nodes[0].AwaitSpare(patient, "node0"); {
		case err == nil:
			t.Fatal("it was let go")
		case patient.Err() != nil:
			wrong = errors.New("it still waits after 10 minutes")
		}
		knownbug.Shows(t, `it still waits`, wrong)
	})
}

func TestKnownAShortDiskServesNoHistoryAfterARestart(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	c.tick()
	c.now = c.now.Add(3 * time.Hour)
	c.tick()
	n.short = true
	c.tick()
	before := sent(must(n.series(ams, 0, time.Hour, time.Hour)))
	n.restart(len(c.log))
	c.tick()
	var wrong error
	if got, err := n.series(ams, 0, time.Hour, time.Hour); err != nil {
		wrong = fmt.Errorf("an old hour is refused: %w", err)
	} else if sent(got) != before {
		t.Errorf("it has %d probes of %d", sent(got), before)
	}
	knownbug.Shows(t, `an old hour is refused: .*short of room`, wrong)
}
