package shard

import (
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// The replies of a one-way flow are counted where its results arrive, but their path is
// traced by the far agent. So the near agent's shard holds that flow too, as a guest.

// sendMirrors puts what a batch says of ways back into the next report.
func (s *Shard) sendMirrors(b *evidence.Batch, refs *topo.Refs, date dating) {
	if len(b.Traces)+len(b.Retired) == 0 {
		return
	}
	port := s.planner.ReflectPort(b.ID.Agent)
	send := func(trace evidence.Trace, retired bool) {
		id := refs.Get(trace.Flow)
		if f := &s.topo.Flows[id]; id != 0 && port != 0 && f.Tuple.SrcPort == port && !f.Loose {
			s.topo.Reflect(id, false)
			if retired && !f.Leads(b.ID.Incarnation, trace.Flow) {
				return
			}
			// The other shard cannot tell which start is the present one, so it hears only the leading name.
			trace.Flow, trace.Time, trace.Hops = f.Ref, date.of(trace.Time), slices.Clone(trace.Hops)
			s.queueMirror(&Mirror{b.ID.Agent, s.topo.Sites[f.Site].Name, f.Incarnation, f.Tuple.Flow(), trace, retired})
		}
	}
	for _, trace := range b.Traces {
		send(trace, false)
	}
	for _, ref := range b.Retired {
		send(evidence.Trace{Flow: ref}, true)
	}
}

// mirrorsPerCut bounds the traces of one way back in a report. Past it, the last gives way to a newer one.
const mirrorsPerCut = 8

type mirrorKey struct {
	agent       string
	incarnation uint64
	flow        evidence.Flow
	ref         evidence.Ref
	retired     bool
}

// mirrorRun counts the Mirrors with one key, and gives the place of the last.
type mirrorRun struct{ count, last int }

func (m *Mirror) key() mirrorKey {
	return mirrorKey{m.Agent, m.Incarnation, m.Flow, m.Trace.Flow, m.Retired}
}

func (s *Shard) queueMirror(m *Mirror) {
	note := func(at int) {
		key := s.Mirrors[at].key()
		s.mirrored[key] = mirrorRun{s.mirrored[key].count + 1, at}
	}
	if s.mirrored == nil {
		s.mirrored = map[mirrorKey]mirrorRun{}
		for at := range s.Mirrors {
			note(at)
		}
	}
	switch run := s.mirrored[m.key()]; {
	case run.count == 0, run.count < mirrorsPerCut && !m.Retired:
		s.Mirrors = append(s.Mirrors, *m)
		note(len(s.Mirrors) - 1)
	case m.Trace.Time >= s.Mirrors[run.last].Trace.Time:
		s.Mirrors[run.last] = *m
	}
}

// host takes in other shards' ways back.
func (s *Shard) host(mirrors []Mirror) {
	for i := range mirrors {
		m := &mirrors[i]
		id := s.topo.Define(s.topo.AddAgent(m.Agent, m.Site), m.Incarnation, &evidence.FlowDef{Ref: m.Trace.Flow, Flow: m.Flow})
		if id == 0 {
			continue
		}
		s.topo.LeadFlow(id, m.Incarnation)
		if s.topo.Reflect(id, true); m.Retired {
			s.topo.RetireName(id, m.Incarnation, m.Trace.Flow)
		} else {
			s.tally.AddTrace(id, &m.Trace, m.Trace.Time)
		}
	}
}

// overhear takes note of another shard's recorded flow, which may be a way back or share a destination.
func (s *Shard) overhear(def *evidence.FlowDef, shard uint8, guests *topo.Refs) {
	s.topo.NoteElsewhere(def.Flow.Dst, shard)
	if out := s.topo.FindTuple(topo.TupleOf(def.Flow.Mirror())); out != 0 && !def.Loose && !s.topo.Flows[out].Guest {
		if id := s.topo.DefineRecorded(def); id != 0 {
			s.topo.Reflect(id, true)
			guests.Set(def.Ref, id)
		}
	}
}
