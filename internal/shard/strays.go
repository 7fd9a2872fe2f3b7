package shard

import (
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A Stray is a trace that arrived before its flow's definition, or before its clock was known. An agent reports a move only once,
// so it waits as long as the results do that it places. Its time is the cluster's.
type Stray struct {
	Start   start
	Trace   evidence.Trace
	Arrived clock.Time
	// Presumed is how it was dated.
	evidence.Presumed
	Restated bool
}

// awaitTrace reports whether there was room.
func (s *Shard) awaitTrace(b *evidence.Batch, trace evidence.Trace, date dating, origin topo.Origin) bool {
	who := start{b.ID.Agent, b.ID.Incarnation}
	if len(s.Strays) >= maxOrphans {
		s.doubtPaths(who)
		return false
	}
	trace.Time, trace.Hops = date.of(trace.Time), slices.Clone(trace.Hops)
	s.Strays = append(s.Strays, Stray{Start: who, Trace: trace, Presumed: date.Presumed, Restated: origin&topo.Restated != 0})
	return true
}

// settleStrays queues the traces whose flows have been defined since.
func (s *Shard) settleStrays(now clock.Time) {
	// A crash must not leave any both queued and waiting.
	waiting := s.Strays
	s.Strays = nil
	var last sender
	waiting = slices.DeleteFunc(waiting, func(stray Stray) bool {
		who := stray.Start
		refs := last.refsOf(s.topo, who)
		id := refs.Get(stray.Trace.Flow)
		s.noteShift(id, &stray)
		switch waited := now.Sub(cmp.Or(stray.Arrived, now)); {
		case id == 0:
			return s.hopeless(who, waited)
		case stray.Doubt == 0, s.topo.Flows[id].Traced == 0:
		case s.awaitsClock(who, waited):
			return false
		case !s.amidProved(id, stray.Trace.Time):
		case s.succeeded(id, who):
			return true
		default:
			stray.Trace.Time = min(stray.Trace.Time.Add(stray.Doubt), s.provedUntil(id))
		}
		b := evidence.Batch{ID: evidence.BatchID{Agent: who.Agent, Incarnation: who.Incarnation}, Traces: []evidence.Trace{stray.Trace}}
		if stray.Restated {
			b.Flows = []evidence.FlowDef{{Ref: stray.Trace.Flow}}
		}
		date := dating{Presumed: evidence.Presumed{Unproved: stray.Unproved}}
		s.addTraces(&b, refs, date)
		s.sendMirrors(&b, refs, date)
		return true
	})
	for i := len(waiting) - 1; i >= 0 && waiting[i].Arrived == 0; i-- {
		waiting[i].Arrived = now
	}
	if len(waiting) > 0 {
		s.Strays = waiting
	}
}
