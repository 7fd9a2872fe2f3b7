package sim

import (
	"testing"
	"time"
)

// The only voter with a log stalls at some moment of an order that the empty ones have taken.
func TestEmptyVotersDoNotRecoverWithoutASlowSurvivor(t *testing.T) {
	restoreWith(t, func(w *World) {
		survivor := w.nodes[0]
		survivor.life.paused = true
		w.run(12 * time.Second)
		survivor.life.resume()
	})
}

func TestEmptyVotersDoNotRecoverWithoutASurvivorThatKeepsCrashing(t *testing.T) {
	restoreWith(t, func(w *World) {
		survivor := w.nodes[0]
		survivor.kill()
		w.run(2 * time.Second)
		survivor.start()
		w.run(200 * time.Millisecond)
		survivor.kill()
		w.run(10 * time.Second)
		survivor.start()
	})
}

func restoreWith(t *testing.T, trouble func(*World)) {
	for seed := range uint64(12) {
		if err := NewWorld(seed, 3, 0, nil).Play(func(w *World) {
			survivor, empty := w.nodes[0], w.nodes[1:]
			w.run(3 * time.Second)
			for _, n := range w.nodes {
				n.kill()
			}
			w.forgetAfter(survivor.lastOnDisk(), survivor)
			survivor.start()
			for _, n := range empty {
				n.wipeAndStart()
			}
			w.run(2 * time.Second)
			for _, n := range empty {
				n.acceptLoss(10 * time.Second)
			}
			w.run(time.Duration(seed) * 10 * time.Millisecond)
			trouble(w)
			w.run(2 * time.Second)
			if w.leader() == nil {
				w.recover(w.nodes)
			}
			w.expectRecovery()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
