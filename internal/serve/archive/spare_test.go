package archive

import (
	"context"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/series"
)

func TestTheOnlyWholeHistoryIsNotLetGoBesideShortDisks(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		c := newCluster(t, 3)
		c.settle()
		for _, n := range c.nodes[1:] {
			if n.short = true; restarted {
				n.restart(0)
			}
		}
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		for _, asked := range c.nodes {
			if err := asked.AwaitSpare(t.Context(), "node0"); err == nil || !strings.Contains(err.Error(), "only node0 has") {
				t.Errorf("%s says %v", asked.addr, err)
			}
			must(0, asked.AwaitSpare(t.Context(), "node1"))
		}
		c.nodes[2].short = false
		c.settle()
		must(0, c.nodes[0].AwaitSpare(t.Context(), "node0"))
	}
}

func TestADrainedVoterIsNoSpare(t *testing.T) {
	c := newCluster(t, 3)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.nodes[2].down = true
	c.settle()
	c.nodes[2].restart(1)
	c.nodes[1].drained = true
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := c.nodes[0].AwaitSpare(brief, "node0"); err == nil {
		t.Error("it was let go while the only voter that stays was still copying")
	}
	c.settle()
	must(0, c.nodes[0].AwaitSpare(t.Context(), "node0"))
}

func TestAVoterThatRestartsAsItCopiesIsNoSpare(t *testing.T) {
	c := newCluster(t, 2)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.nodes[1].down = true
	if c.settle(); c.nodes[0].AwaitSpare(t.Context(), "node0") == nil {
		t.Error("the only one that has it all was let go")
	}
	must(0, c.nodes[0].AwaitSpare(t.Context(), "node1"))
}

func TestTheLastShortVoterThatHoldsTheHistoryIsNotLetGo(t *testing.T) {
	for name, stop := range map[string]func(*node){"restarted": func(n *node) { n.restart(len(n.c.log)) }, "wiped": (*node).wipe} {
		c := newCluster(t, 3)
		count := func() {
			c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
			c.settle()
		}
		count()
		for _, n := range c.nodes {
			n.short = true
		}
		count()
		for _, n := range c.nodes[:2] {
			must(0, c.nodes[2].AwaitSpare(t.Context(), n.addr))
			stop(n)
			count()
		}
		for _, asked := range c.nodes {
			if asked.AwaitSpare(t.Context(), "node2") == nil {
				t.Errorf("%s lets it go once the others are %s", asked.addr, name)
			}
		}
		c.nodes[0].short = false
		c.settle()
		must(0, c.nodes[0].AwaitSpare(t.Context(), "node2"))
		if got := sent(must(c.nodes[0].series(ams, 0, time.Hour, time.Hour))); got != 4 {
			t.Errorf("%s, it has %d probes", name, got)
		}
	}
}
