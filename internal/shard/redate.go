package shard

import (
	"time"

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
