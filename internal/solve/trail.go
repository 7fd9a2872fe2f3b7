package solve

import (
	"time"

	"hopscope/internal/model/clock"
)

// A fault that few of a suspect's flows meet looks like an echo, until the trial has found those flows and where they meet.
// But far agents and listeners miss its probes, and never an echo's. See journal/storms-and-diluted-faults.md.

// trailFor allows for two moves, with their flows drawn and probed, at the pace of a busy solver.
const trailFor = 45 * time.Second

// onTrail reports whether the trial keeps its room and its looks, though it does not lean to a way out yet.
func (t *trial) onTrail(now clock.Time) bool {
	return t.LosesOut && t.Hopeful && now.Sub(t.Opened) < trailFor
}
