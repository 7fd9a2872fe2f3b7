package sim

import (
	"strings"
	"testing"
	"time"

	"hopscope/internal/ledger/store"
)

// The voters go back to before a worker joined. They hear of it after their roll call, and before their first commit.
func TestVotersThatHearOfALaterMembershipTooLateSaySoAndCanRecover(t *testing.T) {
	for seed := range uint64(4) {
		if err := NewWorld(seed, 2, 1, nil).Play(func(w *World) {
			voters, worker := w.nodes[:2], w.nodes[2]
			w.run(3 * time.Second)
			var kept store.Position
			for _, n := range voters {
				n.kill()
				kept, n.backup = kept.Later(n.lastOnDisk()), n.disk.copy()
				n.start()
			}
			worker.peers, worker.worker = voters[0].peers, true
			worker.start()
			w.run(5 * time.Second)
			worker.life.paused = true
			for _, n := range voters {
				n.kill()
			}
			w.run(time.Second)
			w.forgetAfter(kept, voters[0])
			for _, n := range w.nodes {
				n.suspect = true
			}
			for _, n := range voters {
				n.disk = n.backup
				n.start()
			}
			w.runUntil(5*time.Second, func() bool { return w.leader() != nil })
			w.setLinks([][2]string{{voters[0].addr, voters[1].addr}, {voters[1].addr, voters[0].addr}}, true)
			worker.life.resume()
			w.run(time.Second)
			w.heal()
			w.run(3 * time.Second)
			if why := voters[0].life.core.Status().Waiting; !strings.Contains(why, worker.addr+" holds") {
				w.failf("a voter says %q", why)
			}
			w.recover(voters)
			w.run(5 * time.Second)
			w.expectRecovery()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
