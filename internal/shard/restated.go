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

// restatedDating returns what gives a batch's restated paths the latest time that they can have.
func (s *Shard) restatedDating(b *evidence.Batch, date dating) func(clock.Time) clock.Time {
	var step time.Duration
	for who, run := range s.Shelf.Starts {
		if who.Agent == b.ID.Agent && who.Incarnation != b.ID.Incarnation {
			step = max(step, run.Offset-date.placing())
		}
	}
	if step < leastClockStep {
		return date.of
	}
	begun := s.Shelf.Starts[start{b.ID.Agent, b.ID.Incarnation}].Began
	for i := range b.Probes {
		begun = min(begun, date.of(b.Probes[i].Time))
	}
	for i := range b.Traces {
		if t := &b.Traces[i]; !topo.Amends(t) {
			begun = min(begun, date.of(t.Time))
		}
	}
	// It must stay older than any trace of this start, or it would undo that.
	begun = begun.Add(-leastClockStep)
	return func(t clock.Time) clock.Time { return max(date.of(t), min(date.of(t).Add(step), begun)) }
}
