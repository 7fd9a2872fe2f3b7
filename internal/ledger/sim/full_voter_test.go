package sim

import (
	"slices"
	"testing"
	"time"
)

// A full voter takes no entries, so it always seems to wait for its leader. One late hello then had it
// desert, and the sound follower went with it, which left no majority that could save anything.
func TestNobodyLeavesALeaderForAFullVoter(t *testing.T) {
	for seed := range uint64(3) {
		err := NewWorld(seed, 3, 0, nil).Play(func(w *World) {
			w.run(8 * time.Second)
			leader := w.leader()
			_, term := leader.life.core.Leader()
			rest := slices.DeleteFunc(w.used(), func(n *node) bool { return n == leader })
			rest[0].disk.full = true
			for range 10 {
				w.run(w.between(2*time.Second, 3*time.Second))
				leader.life.paused = true
				w.run(400 * time.Millisecond)
				leader.life.resume()
			}
			if _, now := rest[1].life.core.Leader(); now != term {
				w.failf("the term went from %d to %d", term, now)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
