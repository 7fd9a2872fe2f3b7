package sim

import (
	"slices"
	"testing"
	"time"
)

// These schedules are too narrow for random faults to find often.
var scripts = []struct {
	name   string
	voters int
	play   func(w *World, leader *node, rest []*node)
}{
	{"a deposed leader meets a wiped voter", 3, func(w *World, leader *node, rest []*node) {
		leader.life.paused = true
		w.cutLinks([]*node{leader}, true, true)
		w.run(3 * time.Second)
		w.connectOnly([]*node{leader, rest[0]})
		rest[0].wipeAndStart()
		leader.life.resume()
		w.run(3 * time.Second)
	}},
	{"a forgotten acknowledgement completes a quorum late", 5, forgottenAcknowledgement(false)},
	{"the same, and an operator gives up on the leader", 5, forgottenAcknowledgement(true)},
	{"two old disks while the last copy is cut off", 5, func(w *World, leader *node, rest []*node) {
		old := rest[:2]
		for _, n := range old {
			n.backup = n.disk.copy()
		}
		w.run(2 * time.Second)
		w.connectOnly([]*node{leader, old[0], old[1]})
		leader.propose("precious")
		w.run(time.Second)
		w.connectOnly(rest)
		for _, n := range old {
			n.kill()
			n.disk = n.backup
			n.start()
		}
		w.run(8 * time.Second)
	}},
	{"followers lose power with slow disks", 5, func(w *World, leader *node, rest []*node) {
		for _, n := range rest {
			n.diskDelay = time.Second
		}
		leader.propose("unsynced")
		w.run(100 * time.Millisecond)
		w.connectOnly(rest)
		for _, n := range rest {
			n.losePower()
			n.diskDelay = 0
			n.start()
		}
		w.run(8 * time.Second)
	}},
	{"the same, and the leader is wiped", 3, func(w *World, leader *node, rest []*node) {
		for _, n := range rest {
			n.diskDelay = time.Second
		}
		leader.propose("unsynced")
		w.run(100 * time.Millisecond)
		leader.wipeAndStart()
		for _, n := range rest {
			n.losePower()
			n.diskDelay = 0
			n.start()
		}
		w.run(3 * time.Second)
	}},
}

func forgottenAcknowledgement(forced bool) func(*World, *node, []*node) {
	return func(w *World, leader *node, rest []*node) {
		wiped, late := rest[0], rest[1]
		w.connectOnly([]*node{leader, wiped})
		leader.propose("forgotten")
		w.run(100 * time.Millisecond)
		leader.life.paused = true

		// The wiped voter hears from three that lack the entry, and cannot elect anyone.
		w.connectOnly()
		w.run(2 * time.Second)
		w.connectOnly([]*node{wiped, late}, []*node{wiped, rest[2]}, []*node{wiped, rest[3]})
		wiped.wipeAndStart()
		if forced {
			leader.suspect = true // It holds an entry that the recovery drops.
			wiped.acceptLoss(15 * time.Second)
		}
		w.runUntil(5*time.Second, func() bool { return !wiped.life.core.Status().Joining })

		w.connectOnly([]*node{leader, late})
		leader.life.resume()
		w.run(time.Second)
		w.connectOnly([]*node{wiped, rest[2], rest[3]})
		w.run(5 * time.Second)
	}
}

func (n *node) propose(entry string) {
	n.life.after(0, func(l *life) {
		l.core.Propose(n.world.now, [][]byte{[]byte(entry)})
		l.core.Flush(n.world.now)
	})
}

func (n *node) wipeAndStart() {
	n.kill()
	n.disk = newDisk()
	n.start()
}

// connectOnly cuts every link that is not inside one of the groups.
func (w *World) connectOnly(groups ...[]*node) {
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			w.net.cut[[2]string{a.addr, b.addr}] = !slices.ContainsFunc(groups, func(group []*node) bool {
				return slices.Contains(group, a) && slices.Contains(group, b)
			})
		}
	}
}

func TestScripted(t *testing.T) {
	for _, script := range scripts {
		for seed := range uint64(4) {
			err := NewWorld(seed, script.voters, 0, nil).Play(func(w *World) {
				w.run(3 * time.Second)
				leader := w.leader()
				script.play(w, leader, slices.DeleteFunc(w.used(), func(n *node) bool { return n == leader }))
				w.heal()
				w.expectRecovery()
			})
			if err != nil {
				t.Errorf("%s, seed %d: %v", script.name, seed, err)
			}
		}
	}
}

func TestANodeCatchesUpThoughACheckpointIsOldWhenItArrives(t *testing.T) {
	err := NewWorld(1, 3, 0, nil).Play(func(w *World) {
		w.run(3 * time.Second)
		slow := w.nodes[0]
		slow.kill()
		w.run(15 * time.Second)
		w.net.copying = 17 * time.Second
		w.heal()
		w.run(time.Second)
		target := w.acked + 1
		if !w.runUntil(time.Minute, func() bool { return slow.life.machine.index >= max(target, w.acked) }) {
			w.failf("it was sent %d checkpoints, and is still behind", w.Faults["catch-up from a checkpoint"])
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestUpheavalOfTwoWipedVotersAndOneThatMissedTheGrowth(t *testing.T) {
	for seed := range uint64(2) {
		err := NewWorld(seed, 3, 2, nil).Play(func(w *World) {
			w.run(3 * time.Second)
			w.nodes[2].kill()
			for w.grow(true) {
			}
			w.run(time.Second)
			for _, n := range w.nodes {
				n.kill()
			}
			w.nodes[0].wipeAndStart()
			w.nodes[1].wipeAndStart()
			w.nodes[2].start()
			w.run(5 * time.Second)
			w.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
