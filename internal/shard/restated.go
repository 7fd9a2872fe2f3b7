package shard

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A restated path may be dated by the clock of an earlier start. It has held from its true time until it was restated,
// so a later date is still true, while an earlier one would take probes from the path before it.

// Offsets that differ by less than leastClockStep may be two readings of one clock.
const leastClockStep = 2 * time.Second

// A restatement dates the paths that one batch restates.
type restatement struct {
	// step is the most that the agent's clock was set forward since an earlier start. With unknownClock, none of those has been heard.
	step         time.Duration
	unknownClock bool
	// begun is the first time at which this start is known to have run.
	begun clock.Time
}

func (s *Shard) restatementOf(b *evidence.Batch, date dating) restatement {
	own := s.Shelf.Starts[start{b.ID.Agent, b.ID.Incarnation}]
	// A start that is first heard in mid-run, as after a restore, has long since sent its spool.
	r := restatement{unknownClock: own.First == 1, begun: own.Began}
	for who, run := range s.Shelf.Starts {
		if who.Agent == b.ID.Agent && who.Incarnation != b.ID.Incarnation {
			r.step, r.unknownClock = max(r.step, run.Offset-own.Offset), false
		}
	}
	for i := range b.Probes {
		r.begun = min(r.begun, date.of(b.Probes[i].Time))
	}
	for i := range b.Traces {
		if t := &b.Traces[i]; !topo.Amends(t) {
			r.begun = min(r.begun, date.of(t.Time))
		}
	}
	return r
}

// latest is older than any trace of this start, which a restated path must not undo.
func (r restatement) latest() clock.Time { return r.begun.Add(-leastClockStep) }

// date turns a path's time by this start's clock into the latest that it can have.
func (r restatement) date(at clock.Time) clock.Time {
	if then := at.Add(r.step); then < r.begun {
		return then
	}
	return max(at, r.latest())
}
