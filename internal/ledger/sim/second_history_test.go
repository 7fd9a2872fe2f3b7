package sim

import (
	"fmt"
	"testing"
	"time"
)

// setsAside starts a node of a history that was given up, and reports whether it hands its log over.
func (n *node) setsAside() bool {
	n.suspect, n.forked = true, true
	n.start()
	return n.world.runUntil(15*time.Second, func() bool { return !n.forked })
}

// returnAfterTwoRecoveries brings back a voter that took part in the first accepted loss, and missed the second.
// If the first is cut short, that voter has logged an entry of its era and committed none.
func returnAfterTwoRecoveries(t *testing.T, itsClockError time.Duration, cutShort bool) (wrong error) {
	t.Helper()
	w := NewWorld(1, 3, 0, nil)
	first, wiped, second := w.nodes[0], w.nodes[1], w.nodes[2]
	first.clockError, wiped.clockError, second.clockError = itsClockError, 0, 0
	if err := w.Play(func(w *World) {
		w.run(3 * time.Second)
		if second.kill(); !cutShort {
			w.run(time.Second)
		}
		for _, survivor := range []*node{first, second} {
			first.kill()
			if survivor == second && !w.forgetAfter(second.lastOnDisk(), first) {
				w.failf("the two histories have no common start")
			}
			wiped.wipeAndStart()
			survivor.start()
			if survivor == first && cutShort {
				_, before := first.life.store.Durable()
				first.acceptLoss(10 * time.Second)
				if !w.runUntil(10*time.Second, func() bool { _, last := first.life.store.Durable(); return last.Term > before.Term }) {
					w.failf("the first recovery logged nothing")
				}
				continue
			}
			w.recover([]*node{survivor, wiped})
			w.run(time.Second)
		}
	}); err != nil {
		t.Fatal(err)
	}
	second.suspect, wiped.suspect = true, true
	first.suspect, first.forked = true, true
	first.start()
	var stopped *node
	w.runUntil(15*time.Second, func() bool {
		for _, n := range []*node{second, wiped} {
			if !n.running() || !n.life.core.Serving() {
				stopped = n
			}
		}
		return stopped != nil
	})
	if stopped != nil {
		return fmt.Errorf("%s stopped serving for the history that was given up", stopped.addr)
	}
	if w.violation != nil || first.forked {
		t.Fatalf("the returning voter kept its log: %v", w.violation)
	}
	return nil
}

func TestASecondRecoveryOutranksAFirstOneWithAFastClock(t *testing.T) {
	for _, clockError := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, cutShort := range []bool{false, true} {
			if err := returnAfterTwoRecoveries(t, clockError, cutShort); err != nil {
				t.Errorf("with a clock that is off by %v, and cut short %v: %v", clockError, cutShort, err)
			}
		}
	}
}

func TestAWorkerHandsOverToEmptyVotersThatAcceptedTheLoss(t *testing.T) {
	err := NewWorld(1, 3, 1, nil).Play(func(w *World) {
		empty, voter, worker := w.nodes[:2], w.nodes[2], w.nodes[3]
		w.run(3 * time.Second)
		worker.peers, worker.worker = voter.peers, true
		worker.start()
		w.run(3 * time.Second)
		voter.kill()
		behind := w.acked
		if !w.runUntil(10*time.Second, func() bool { return worker.life.machine.index > behind+10 }) {
			w.failf("the worker has nothing that the voter lacks")
		}
		worker.kill()
		for _, n := range empty {
			n.wipeAndStart()
		}
		w.digests, w.leaders, w.acked = map[uint64]uint64{}, map[uint64]string{}, 0 // A new cluster begins.
		w.recover(empty)
		if !voter.setsAside() {
			w.failf("the voter kept its log")
		}
		if !worker.setsAside() {
			w.failf("the worker keeps the only copy of acknowledged entries to itself")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestARecoveryWaitsForARunningVoterWithASlowDisk(t *testing.T) {
	err := NewWorld(1, 3, 0, nil).Play(func(w *World) {
		w.run(3 * time.Second)
		holder := w.nodes[2]
		w.runUntil(3*time.Second, func() bool { return holder.life.machine.index >= w.acked })
		holder.kill()
		for _, n := range w.nodes[:2] {
			n.wipeAndStart()
			n.suspect = true
		}
		holder.diskDelay = 300 * time.Millisecond
		holder.start()
		w.run(2 * time.Second)
		w.recover(w.nodes)
		holder.diskDelay = 0
		w.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestARecoveryGoesOnWithoutAVoterWhoseDiskHangs(t *testing.T) {
	err := NewWorld(1, 5, 0, nil).Play(func(w *World) {
		w.run(3 * time.Second)
		w.nodes[4].kill()
		w.nodes[3].diskDelay = time.Hour
		w.run(3 * time.Second)
		for _, n := range w.nodes[:3] {
			n.kill()
			n.start()
		}
		w.run(2 * time.Second)
		acked := w.acked
		w.nodes[0].acceptLoss(10 * time.Second)
		if !w.runUntil(8*time.Second, func() bool { return w.acked > acked+5 }) {
			w.failf("three sound voters of five did not recover")
		}
	})
	if err != nil {
		t.Error(err)
	}
}
