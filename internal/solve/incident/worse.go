package incident

import (
	"slices"

	"hopscope/internal/model/clock"
)

// LeastWorse is the least loss for which a flow is watched as far worse than its group.
const LeastWorse = 0.1

// WatchWorse adds to a panel's group the flows that lose far more than the others, however full it is.
// If they outlast the others' harm, the hop past the stretch tells whether theirs lies there too.
func (in *Incident) WatchWorse(p *Panel, now clock.Time) {
	g := in.group(p.ID)
	if g == nil {
		return
	}
	absent := slices.DeleteFunc(slices.Clone(p.Worse), func(c Candidate) bool {
		return slices.ContainsFunc(g.Members, func(w *witness) bool { return w.key() == c.Key() })
	})
	for _, c := range absent {
		if len(keep(g.Members, func(w *witness) bool { return w.Worse && g.useful(w, now) })) < tracedEnough {
			w := newWitness(c.Flow, c.From, c.To)
			w.Worse, w.Suffered, w.Pinned, w.Past = true, true, now, max(in.Verdict.Since, now.Add(-holdoutsOver))
			g.Members = append(keep(g.Members, func(o *witness) bool { return !o.Worse || g.useful(o, now) }), w)
			in.Stale = true
		}
	}
}

func worse(w *witness) bool { return w.Worse && !w.diedElsewhere() }

// diedElsewhere reports whether the hop past the stretch answered a flow while that last lost all of its probes.
// Nothing on the stretch killed it then, however few probes the hop got.
func (w *witness) diedElsewhere() bool {
	const inARow = 30 // A flow that loses only some never loses so many.
	s := w.counts()
	for len(s) > 0 && s[len(s)-1].Count.Bad < s[len(s)-1].Count.Sent {
		s = s[:len(s)-1]
	}
	start := len(s)
	for start > 0 && s[start-1].Count.Bad >= s[start-1].Count.Sent {
		start--
	}
	if s = s[start:]; s.sum().Bad < inARow {
		return false
	}
	// The first and last slots may be only partly in the spell.
	hop := w.Hop.from(s[0].At.Add(slotLength))
	asked := hop[:len(hop)-len(hop.from(s.newest()))].sum()
	return 2*asked.Bad < asked.Sent
}

// worseUnproved reports whether such witnesses have yet to show a calm of their own. They are too few to tell in the sum.
// Where probes are scarce, only the whole of the calm has enough.
func (g *group) worseUnproved(ws []*witness, calm, now clock.Time) bool {
	ws = keep(ws, func(w *witness) bool { return worse(w) && w.Excuse == noExcuse && g.reports(w, now) })
	proved := func(since clock.Time) bool {
		return sum(ws, (*witness).counts, since).versus(g.Baseline, g.over(LeastWorse)) >= fairlySure
	}
	return len(ws) > 0 && !proved(max(calm, now.Add(-proofTakes))) && !proved(calm)
}
