package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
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

func TestAWorkerIsNoSpare(t *testing.T) {
	c := newCluster(t, 3)
	c.settle()
	c.nodes[1].short, c.nodes[2].worker = true, true
	c.tick()
	for _, asked := range c.nodes {
		if asked.AwaitSpare(t.Context(), "node0") == nil {
			t.Errorf("%s lets the only voter that has it all go", asked.addr)
		}
	}
}

// tick counts one probe, a minute after the last.
func (c *cluster) tick() {
	c.now = c.now.Add(time.Minute)
	c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	for range 10 {
		for _, n := range c.nodes {
			n.work()
		}
	}
}

func TestTheWaitForACopyThatKeepsFailingEndsWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.tick()
		for _, n := range c.nodes {
			n.short = true
		}
		c.tick()
		// The gap cannot be agreed on while a voter is down.
		c.nodes[0].restart(len(c.log))
		c.tick()
		c.nodes[1].restart(len(c.log))
		c.nodes[1].short, c.nodes[2].down = false, true
		c.tick()
		patient, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := c.nodes[0].AwaitSpare(patient, "node0"); err == nil || !strings.Contains(err.Error(), "node1 is held up: it cannot copy the history: it is down") {
			t.Error(err)
		}
	})
}

// held counts the additions that some node has.
func (c *cluster) held() (probes uint64) {
	for _, more := range c.log {
		if slices.ContainsFunc(c.nodes, func(n *node) (has bool) {
			_ = n.view(func(t tx) error { has = t.number(numStamp) >= more.Stamp; return nil }) // It may have no file.
			return has || slices.Contains(n.queue, more)
		}) {
			probes++
		}
	}
	return probes
}

// Crashes and full queues lose additions. A stop that was allowed must lose none that some node still had.
func TestShortVotersThatAreLetGoLoseNothing(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			c, random := newCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
			c.tick()
			for _, i := range random.Perm(3) {
				c.nodes[i].short = true
				c.tick()
			}
			for range 8 {
				n, before := c.nodes[random.IntN(3)], c.held()
				switch act := random.IntN(6); {
				case act == 0:
					n.restart(len(c.log))
				case act == 1 && len(n.queue) > 1:
					n.missed = n.queue[0].Stamp
					n.dequeue()
				case c.nodes[random.IntN(3)].AwaitSpare(t.Context(), n.addr) == nil:
					if act == 2 && n.Bytes() > 0 {
						n.wipe()
					}
					n.restart(len(c.log))
					if n.work(); c.held() < before {
						t.Fatalf("seed %d: %s was let go, and %d probes of %d are left", seed, n.addr, c.held(), before)
					}
				}
				c.tick()
			}
			want := c.held()
			for _, i := range random.Perm(3) {
				if c.nodes[i].short = false; seed%2 == 0 {
					c.tick()
					want++
				}
			}
			c.settle()
			c.wantSent(fmt.Sprint("seed ", seed), time.Hour, want, time.Minute, time.Hour)
		})
	}
}

func TestTheOnlyFileIsNotLetGoForCopiesInMemory(t *testing.T) {
	c := newCluster(t, 3)
	c.nodes[1].short, c.nodes[2].short = true, true
	c.tick()
	c.nodes[0].short = true
	if c.tick(); c.nodes[0].AwaitSpare(t.Context(), "node0") == nil {
		t.Error("it was let go")
	}
	must(0, c.nodes[0].AwaitSpare(t.Context(), "node1"))
}
