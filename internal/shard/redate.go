package shard

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A request that left before its agent had heard the cluster's time cannot tell a slow clock from a long delay.
// The other batches of that start can, whether they come before it or after.

// allows reports whether an offset is among those that a date in doubt leaves open.
func allows(p evidence.Presumed, offset time.Duration) bool {
	return p.Doubt > 0 && offset >= p.Offset && offset < p.Offset+p.Doubt+leastClockStep
}

// resolveDoubt dates a batch that is in doubt by the one before it, or what waits of such batches by this one.
func (s *Shard) resolveDoubt(agent topo.AgentID, b *evidence.Batch, date dating) dating {
	who := start{b.ID.Agent, b.ID.Incarnation}
	switch run := s.Shelf.Starts[who]; {
	case run.Guessed && date.Doubt == 0:
		s.redateWaiting(agent, who, date.placing())
	case !run.Guessed && run.Last != 0 && allows(date.Presumed, run.Offset):
		date.Offset, date.Doubt = run.Offset, 0
	}
	return date
}

func (s *Shard) redateWaiting(agent topo.AgentID, who start, offset time.Duration) {
	s.summed = nil // It finds sums by their times.
	for _, orphans := range [][]Orphan{s.Waiting, s.Sums} {
		for i := range orphans {
			if o := &orphans[i]; o.Agent == agent && o.Incarnation == who.Incarnation && allows(o.Presumed, offset) {
				o.Probes.Time, o.Offset, o.Doubt = o.Probes.Time.Add(offset-o.Offset), offset, 0
			}
		}
	}
	for i := range s.Strays {
		if t := &s.Strays[i]; t.Start == who && allows(t.Presumed, offset) {
			t.Trace.Time, t.Offset, t.Doubt = t.Trace.Time.Add(offset-t.Offset), offset, 0
		}
	}
}

// awaitsClock reports whether evidence in doubt waits on for a batch that shows its clock. A start is waited for only once.
func (s *Shard) awaitsClock(who start, waited time.Duration) bool {
	run := s.Shelf.Starts[who]
	if run.Guessed && s.hopeless(who, waited) {
		run.Clockless = true
		s.Shelf.Starts[who] = run
	}
	return run.Guessed && !run.Clockless
}

// Evidence that stays in doubt must not land among probes of proved age, since one agent's starts do not overlap.
// It comes after them. But if another start has been heard since, they may lie on both sides of it, and it has no place.

func (s *Shard) provedUntil(id topo.FlowID) clock.Time {
	s.tally.Grow()
	return (s.tally.Flows[id].Newest + 1).Time()
}

func (s *Shard) amidProved(id topo.FlowID, at clock.Time) bool { return at < s.provedUntil(id) }

func (s *Shard) succeeded(id topo.FlowID, who start) bool {
	return slices.ContainsFunc(s.topo.Names(id), func(name topo.Name) bool {
		return s.Shelf.Starts[start{who.Agent, name.Incarnation}].Heard > s.Shelf.Starts[who].Heard
	})
}

// noteShift has a start's results wait with a move that may lie among them. Otherwise they count at once, since the watermark covers them.
func (s *Shard) noteShift(id topo.FlowID, stray *Stray) {
	if id == 0 || stray.Doubt == 0 {
		return
	}
	run := s.Shelf.Starts[stray.Start]
	if run.Shifted {
		return
	}
	known := s.topo.Hops(&s.topo.Flows[id].Path)
	if slices.ContainsFunc(stray.Trace.Hops, func(h evidence.Hop) bool {
		at := int(h.TTL) - 1
		return at >= 0 && at < len(known) && h.Addr.IsValid() && known[at].IsValid() && known[at] != h.Addr
	}) {
		run.Shifted = true
		s.Shelf.Starts[stray.Start] = run
	}
}
