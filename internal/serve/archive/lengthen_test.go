package archive

import (
	"os"
	"testing"
	"time"

	"hopscope/internal/model/series"
)

// keptLess has two days of history, of which the first node has kept only the last hours.
func keptLess(t *testing.T) *cluster {
	c := newCluster(t, 3)
	c.nodes[0].Keep = 2 * time.Hour
	for range 48 {
		c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		c.now = c.now.Add(time.Hour)
	}
	if got := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour))); got > 4 {
		t.Fatalf("it has kept %d hours", got)
	}
	return c
}

func (n *node) wipe() {
	n.replace(nil)
	must(0, os.Remove(n.Path))
	n.restart(len(n.c.log))
}

func (n *node) keepAll() {
	n.Keep = DefaultKeep
	n.restart(len(n.c.log))
}

func TestANodeThatKeepsMoreAgainAnswersOnlyOnceItHasTheRest(t *testing.T) {
	c := keptLess(t)
	c.nodes[1].down, c.nodes[2].down = true, true
	c.nodes[0].keepAll()
	c.settle()
	if got, err := c.nodes[0].series(ams, 0, 2*day, time.Hour); err == nil {
		t.Errorf("it answers with %d probes of 48", sent(got))
	}
	c.nodes[2].down = false
	c.settle()
	c.nodes[1].down = false
	c.wantSent("once another is back", 2*day, 48, time.Hour)
}

func TestDisksThatAreSwappedBesideANodeThatKeepsLessLoseNothing(t *testing.T) {
	for _, otherIsAway := range []bool{false, true} {
		c := keptLess(t)
		c.nodes[2].down = otherIsAway
		c.nodes[1].wipe()
		c.settle()
		c.nodes[2].down = false
		c.settle()
		c.nodes[2].wipe()
		c.settle()
		c.nodes[0].keepAll()
		c.settle()
		c.wantSent("after both swaps", 2*day, 48, time.Hour)
	}
}

func TestNodesThatHaveAllKeptLessAnswerWithWhatIsLeft(t *testing.T) {
	c := keptLess(t)
	left := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour)))
	c.nodes[1].wipe()
	c.nodes[2].wipe()
	c.nodes[0].keepAll()
	c.settle()
	c.wantSent("with nothing to copy", 2*day, left, time.Hour)
}

func TestANodeThatKeepsLessCopiesNoMoreThanThat(t *testing.T) {
	c := keptLess(t)
	c.nodes[0].wipe()
	c.settle()
	if got := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour))); got != 3 {
		t.Errorf("it has copied %d hours", got)
	}
	c.nodes[0].keepAll()
	c.settle()
	c.wantSent("once it keeps all", 2*day, 48, time.Hour)
}

func TestANodeRemembersThatNoVoterHadKeptMore(t *testing.T) {
	c := keptLess(t)
	left := sent(must(c.nodes[0].series(ams, 0, 2*day, time.Hour)))
	c.nodes[1].wipe()
	c.nodes[2].wipe()
	c.nodes[0].keepAll()
	c.settle()
	c.wantSent("with nothing to copy", 2*day, left, time.Hour)
	c.nodes[2].down = true
	c.nodes[0].keepAll()
	c.settle()
	if got, err := c.nodes[0].series(ams, 0, 2*day, time.Hour); err != nil || sent(got) != left {
		t.Errorf("after a restart with a voter down: %v", err)
	}
}

func TestANodeThatKeepsMoreWaitsForAShortVoterOnlyWhileNoOtherHasTheRest(t *testing.T) {
	for _, onlyCopy := range []bool{false, true} {
		c := keptLess(t)
		c.nodes[1].short, c.nodes[2].short = true, onlyCopy
		c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		c.nodes[0].keepAll()
		c.settle()
		if got, err := c.nodes[0].series(ams, 0, 3*day, time.Hour); (err != nil) != onlyCopy || err == nil && sent(got) != 49 {
			t.Errorf("with copies only on short disks (%v): %v", onlyCopy, err)
		}
		c.nodes[1].short = false
		c.settle()
		if got, err := c.nodes[0].series(ams, 0, 3*day, time.Hour); err != nil || sent(got) != 49 {
			t.Errorf("once that has room, got %+v: %v", got, err)
		}
	}
}
