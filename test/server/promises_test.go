//go:build long

package server_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/lab/loadgen"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

var repeats = flag.Int("repeats", 1, "run each race so many times, side by side")

// race runs its repeats at once whatever the number of cores, since they mostly wait.
func race(t *testing.T, name string, voters int, run func(*cluster)) {
	var all sync.WaitGroup
	defer all.Wait()
	for range *repeats {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				starting.Lock()
				c := newCluster(t, voters)
				func() { defer starting.Unlock(); c.startAll() }()
				run(c)
			})
		})
	}
}

var starting sync.Mutex

// passTime restarts a lone node with its clock so far ahead, and returns a caller whose clock agrees.
func (c *cluster) passTime(ahead time.Duration) caller {
	c.nodes[0].Kill()
	c.flags = []string{fmt.Sprint("--clock-skew=", ahead)}
	c.startAll()
	later := c.dial("")
	later.fast = ahead
	return later
}

func TestAClonesBatchIsNeverCalledADuplicate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, batches, starts uint64 }{
		"far behind":        {1, 2056, 1},
		"three live starts": {2040, 3, 3},
	} {
		race(t, name, 3, func(cluster *cluster) {
			agent, at := cluster.dial(""), clock.Now()
			var sending sync.WaitGroup
			for lane := range uint64(8) {
				sending.Go(func() {
					for i := lane; i < c.batches; i += 8 {
						b := small("ams-1", "ams", c.first+i/c.starts, 1, at)
						b.ID.Incarnation += i % c.starts
						for _, err := agent.post(b, running); codeOf(err) == api.Throttled; _, err = agent.post(b, running) {
							time.Sleep(100 * time.Millisecond)
						}
					}
				})
			}
			sending.Wait()
			for start := range c.starts {
				clone := small("ams-1", "ams", c.first, 777, at)
				clone.ID.Incarnation += start
				if ack, err := agent.post(clone, backlog); codeOf(err) != api.Conflict {
					cluster.Errorf("the clone was told %+v, %v", ack, err)
				}
			}
			ack, err := agent.post(small("ams-1", "ams", c.first+(c.batches-1)/c.starts, 1, at), backlog)
			if counted := must(agent.settle()).ResultsCounted; err != nil || !ack.Duplicate || counted != c.batches {
				cluster.Errorf("a true repeat was told %+v, %v, and %d results are counted", ack, err, counted)
			}
		})
	}
}

func TestAFirstBatchThatWaitedIsNotFresh(t *testing.T) {
	t.Parallel()
	const pause = state.StaleAfter + 5*time.Second
	var all sync.WaitGroup
	defer all.Wait()
	for name, c := range map[string]struct {
		fast   time.Duration
		paused bool
	}{"nodes paused": {0, true}, "and a clock as fast as the pause is long": {pause, true}, "held by the network": {-pause, false}} {
		all.Go(func() {
			race(t, name, 3, func(cluster *cluster) {
				agent := cluster.dial("")
				agent.fast = c.fast
				if c.paused {
					for _, n := range cluster.nodes {
						n.Signal(syscall.SIGSTOP)
						time.AfterFunc(pause, func() { n.Signal(syscall.SIGCONT) })
					}
					time.Sleep(100 * time.Millisecond)
				}
				first := client.Request{
					Method: http.MethodPost, Path: api.PathBatches, Timeout: 2 * pause, Patience: 2 * pause,
					Body:   evidence.Append(nil, small("ams-1", "ams", 1, 10, agent.now())),
					Header: api.Sender{Clock: agent.now(), Have: &plan.Versions{}}.SetHeaders,
				}
				if agent.Call(context.Background(), first, nil) != nil {
					must(agent.post(small("ams-1", "ams", 2, 10, agent.now().Add(-pause)), running))
				}
				must(agent.settle())
				if _, err := agent.open(""); codeOf(err) != api.Stale {
					cluster.Errorf("with evidence %v old, the read gave %v", pause, err)
				}
				seq := uint64(2)
				cluster.eventually("fresh evidence to open reads", func() bool {
					seq++
					must(agent.post(small("ams-1", "ams", seq, 10, agent.now()), running))
					_, err := agent.open("")
					return err == nil
				})
			})
		})
	}
}

func TestABacklogFromAFastClockConvictsNothing(t *testing.T) {
	t.Parallel()
	race(t, "restarted", 1, func(c *cluster) {
		to := c.dial("")
		f := c.fleet(to, networkWith(""))
		f.fly(to, f.roster[4:], nil)
		time.Sleep(5 * time.Second)
		f.fly(to, f.roster[:4], nil)

		// By their old clocks, the fault is from 30 s ago until 30 s from now.
		broken := networkWith("{at_s: 30, until_s: 90, kind: link_loss, link: m1-core, from: m1, loss: 0.3}")
		start := clock.Now().Add(-time.Minute)
		oracle, targets := loadgen.NewWorld(broken, start).Oracle(), new(plan.Assignment)
		for _, p := range broken.Prefixes {
			targets.Targets = append(targets.Targets, plan.Target{Prefix: p.Prefix, Addr: p.Target})
		}
		for _, who := range f.roster[:4] {
			d, b := loadgen.NewDrone(who.Name, 99, who.Hello, start), new(evidence.Batch)
			d.Flat = true
			d.Apply(plan.Update{Assignment: targets})
			for second := range time.Duration(90) {
				d.Step(start.Add(second*time.Second), oracle, b)
				c.eventually("the backlog to be taken", func() bool { _, err := to.post(b, backlog); return err == nil })
			}
		}
		for range 100 {
			if open, err := to.open(""); err != nil || len(open) > 0 {
				c.Fatalf("a fault that ended 570 s ago is shown: %+v, %v", open, err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestALinkWhoseWitnessesAreGoneIsNeverAllClear(t *testing.T) {
	t.Parallel()
	race(t, "two of six sites", 1, func(c *cluster) {
		to := c.dial("")
		f := c.fleet(to, networkWith("{at_s: 15, kind: link_loss, link: m1-core, from: m1, loss: 0.2}"))
		west, east := f.roster[:4], f.roster[4:]
		for i := range west {
			west[i].Hello.ReflectPort = 0 // The scenario would answer for an agent that has died.
		}
		stop := f.fly(to, f.roster, nil)
		c.awaitNamed(to, westLink)
		for _, ahead := range []time.Duration{2 * time.Minute, 20 * time.Minute, 3 * time.Hour, 48 * time.Hour} {
			stop()
			to = c.passTime(ahead)
			stop = f.fly(to, east, nil)
			c.eventually("the other sites' links to be served", func() bool { _, err := to.open(eastLink); return err == nil })
			time.Sleep(3 * time.Second)
			if open, err := to.open(westLink); codeOf(err) != api.Stale {
				c.Errorf("after %v the link reads as %+v, %v", ahead, open, err)
			}
			if behind := must(to.settle()).SitesBehind; !slices.Equal(behind, []string{"west1", "west2"}) {
				c.Errorf("after %v the sites behind are %q", ahead, behind)
			}
		}
		f.fly(to, west, nil)
		c.awaitNamed(to, westLink)
	})
}

func TestWatchingNothingIsBlindness(t *testing.T) {
	t.Parallel()
	race(t, "an empty list", 1, func(c *cluster) {
		c.write("targets", "198.18.9.0/24\n")
		c.expect("targets set targets", 0, "Entries: 1")
		for _, text := range []string{"", "# none yet\n\n"} {
			c.write("empty", text)
			c.expect("targets set empty", 1, "--allow-empty")
		}
		c.expect("targets show", 0, "198.18.9.0/24")
		c.expect("targets set --allow-empty empty", 0, "Entries: 0")

		agent := c.passTime(2 * time.Minute)
		for seq, step := range []struct {
			peer bool
			exit int
		}{{true, 3}, {false, 0}} {
			b := small("ams-1", "ams", uint64(seq+1), 1, agent.now())
			b.Probes[0].OneWay, b.Probes[0].Arrived = step.peer, 1
			must(agent.post(b, running))
			must(agent.settle())
			c.expect("verdicts", step.exit, "")
		}
	})
}

func TestOneAgentSpeaksForOneSite(t *testing.T) {
	t.Parallel()
	for name, issue := range map[string]string{"its first site": "--name rogue", "a stated site": "--name rogue --site s0", "the secret": ""} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.secure()
			c.startAll()
			admin := c.dial("secret")
			rogue := admin
			if issue != "" {
				c.expect("credential issue --secret-file secret --role agent "+issue+" rogue", 0, "Issued")
				rogue = c.dial("rogue")
			}
			for i := range 6 {
				must(admin.post(small(fmt.Sprint("honest", i), fmt.Sprint("s", i), 1, 1, admin.now().Add(-2*time.Minute)), running))
			}
			for i := range 6 {
				b := small("rogue", fmt.Sprint("s", i), uint64(i+1), 1, rogue.now())
				// With no lower bound, a first request that is held up for 2 s cannot be dated, and makes no site fresh.
				bounded := running
				bounded.NotBefore = rogue.now()
				if _, err := rogue.post(b, bounded); (codeOf(err) == api.Denied) != (i > 0 && issue != "") {
					t.Errorf("as site %d: %v", i, err)
				}
			}
			mixed := small("rogue", "s0", 9, 1, rogue.now())
			mixed.Flows[0].Site = "s1"
			if _, err := rogue.post(mixed, running); codeOf(err) != api.Invalid {
				t.Errorf("as two sites at once: %v", err)
			}
			if status := must(admin.settle()); status.Stale == "" || len(status.SitesBehind) != 5 {
				t.Errorf("%+v", status)
			}
		})
	}
}

func TestOneLoudAgentClearsNoFault(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.startAll()
	to := c.dial("")
	f := c.fleet(to, networkWith("{at_s: 15, kind: link_loss, link: m1-core, from: m1, loss: 0.05}"))
	var lying atomic.Bool
	f.fly(to, f.roster[1:], nil)
	f.fly(to, f.roster[:1], func(b *evidence.Batch) {
		if !lying.Load() {
			return
		}
		for i := range b.Probes {
			p := &b.Probes[i]
			p.Sent, p.Arrived, p.RTTs = p.Sent*100, p.Sent*100, slices.Repeat([]time.Duration{10 * time.Millisecond}, int(p.Sent)*100)
		}
	})
	named := c.awaitNamed(to, westLink)
	lying.Store(true)
	for range 60 {
		time.Sleep(time.Second)
		open, err := to.open(westLink)
		if err != nil || len(open) == 0 || open[0].ID != named.ID {
			c.Fatalf("%s became %+v, %v", named.ID, open, err)
		}
	}
}
