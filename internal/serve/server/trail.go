package server

import (
	"sync/atomic"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/model/clock"
)

// trailAfter is how long entries may follow the leader's word of them. Both come the same way, so distance adds nothing to it.
const trailAfter = 200 * time.Millisecond

// trail tells a node whose own link is full from one whose whole cluster commits slowly. Only the ticker calls note.
type trail struct {
	// The leader was heard at since to have the entry awaited.
	awaited uint64
	since   clock.Time
	trails  atomic.Bool
}

func (t *trail) note(status *ledger.Status, now clock.Time) {
	var own, leaders uint64
	for _, m := range status.Members {
		if m.Addr == status.Self {
			own = m.Last
		}
		if m.Addr == status.Leader {
			leaders = m.Last
		}
	}
	switch waited := now.Sub(t.since); {
	case own >= leaders:
		t.awaited, t.since = leaders, now
		t.trails.Store(false)
	case own >= t.awaited:
		t.awaited, t.since = leaders, now
	case waited > trailAfter:
		t.trails.Store(true)
	}
}

// behindTheLog reports that a checkpoint's fetch should leave the link to the log. A short disk cannot wait.
func (n *Node) behindTheLog() bool {
	return n.checkpoints.late.Load() && n.checkpoints.trail.trails.Load() && !n.ledger.Status().WantCheckpoint
}
