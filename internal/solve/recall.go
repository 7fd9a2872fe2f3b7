package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// An inherited verdict has no trial that knows its dead flows, but its evidence lists some.
// If the link spares others, agents that restart find only those, which show no repair.

// recallFor is how long a vigil's other flows are watched while it waits for those. Not every agent can revive one.
const recallFor = 45 * time.Second

// recall makes members of the dead flows that a verdict lists, to be revived like any that have gone.
func (g *vigil) recall(v *verdict.Verdict) {
	if v.Evidence == nil || !g.Harm.Placed || g.Harm.Symptom != loss || g.Harm.Rate >= 0.9 {
		return
	}
	for i, e := range v.Evidence.Flows {
		// The evidence does not give an IPv6 flow's label.
		if e.Crosses && e.Bad >= deadAfter && 10*e.Bad >= 9*e.Sent && e.Dst.Addr().Is4() {
			g.Trial.join(listedFlow(seam.Unnamed+seam.FlowID(i), &e)).Missed = deadAfter
			g.Harm.Even, g.Trial.Finding.Even, g.Trial.Worst = false, false, 1
		}
	}
}

func listedFlow(id seam.FlowID, e *verdict.FlowEvidence) *seam.Flow {
	f := &seam.Flow{ID: id, Agent: e.Agent, Site: e.Site, Reached: true, Since: e.PathSince}
	f.Tuple = evidence.Flow{Src: e.Src.Addr(), Dst: e.Dst.Addr(), SrcPort: e.Src.Port(), DstPort: e.Dst.Port()}
	for _, proto := range []evidence.Proto{evidence.TCP, evidence.UDP, evidence.ICMP} {
		if proto.String() == e.Proto {
			f.Tuple.Proto = proto
		}
	}
	for _, addr := range e.Path {
		f.Hops = append(f.Hops, seam.Hop{Addr: addr})
	}
	return f
}

// recalling reports whether it is too soon to judge without the listed flows, of which some have yet to be probed again.
func (v *view) recalling() bool {
	awaited := func(w *witness) bool {
		return w.Flow.ID >= seam.Unnamed && !slices.ContainsFunc(v.Members, func(m *member) bool {
			return m.Flow.Tuple == w.Flow.Tuple && m.since(0).N > 0
		})
	}
	return slices.ContainsFunc(v.panel, awaited) && v.watched(0) < recallFor
}

// recalledFirst puts the listed flows at the head, where probes go. One that is still dead has no steady probes.
func (v *view) recalledFirst(ws []*witness) []*witness {
	listed := keep(ws, func(w *witness) bool { return w.Flow.ID >= seam.Unnamed })
	recalled := func(w *witness) bool {
		return slices.ContainsFunc(listed, func(l *witness) bool { return l.Flow.Tuple == w.Flow.Tuple })
	}
	return append(keep(ws, recalled), slices.DeleteFunc(ws, recalled)...)
}
