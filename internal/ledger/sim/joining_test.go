package sim

import (
	"testing"
	"time"
)

// An operator who changes disks in turn goes on once the status no longer lists the last node as joining.
func TestAVoterIsJoiningUntilItsDiskCanVouchForTheLog(t *testing.T) {
	for seed := range uint64(20) {
		err := NewWorld(seed, 3, 0, nil).Play(func(w *World) {
			w.run(3 * time.Second)
			first, second := w.nodes[0], w.nodes[1]
			first.kill()
			first.disk, first.suspect, first.diskDelay = newDisk(), true, 200*time.Millisecond
			first.start()
			if !w.runUntil(20*time.Second, func() bool { return !first.life.joining() }) {
				w.failf("%s never joined", first.addr)
			}
			first.kill()
			second.kill()
			second.disk, second.suspect = newDisk(), true
			w.heal()
			w.expectRecovery()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
