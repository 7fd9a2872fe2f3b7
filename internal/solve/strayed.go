package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A link on which all flows die passes for a dead one. But a dead flow cannot show that it has left its path,
// so that holds only while nothing says that the router before the link has since sent them elsewhere.

// strayedAt returns the router at which the dead flows of a claim stop, if they may have left it by another branch.
func (v *view) strayedAt(c *claim) netip.Addr {
	if !v.tracesMayStop() {
		return netip.Addr{}
	}
	// These do not wait for each flow to be seen dead, since a claim can be ready after one lost probe a flow.
	dying := 4*counted(keep(v.panel, func(w *witness) bool { return w.K == w.N })).K > 3*counted(v.panel).K && v.p > 0.7
	for ttl := max(1, c.along.from); ttl < c.along.to && dying; ttl++ {
		router, next := c.along.path[ttl].Kin, c.along.path[ttl+1].addr
		if v.drainedBesideDead(router, next) || v.movedBesideDead(router, c) || v.mayHaveGainedABranch(router, next) {
			return router
		}
	}
	dead := keep(v.panel, (*witness).dead)
	if 2*counted(dead).K <= counted(v.panel).K {
		return netip.Addr{}
	}
	traced := keep(dead, func(w *witness) bool { return v.stop(w) > 0 })
	for ttl := max(1, c.along.from); ttl < c.along.to; ttl++ {
		router, next := c.along.path[ttl].Kin, c.along.path[ttl+1].addr
		stopped := keep(traced, func(w *witness) bool { return w.path[v.stop(w)].Kin == router })
		if len(stopped) >= leastAdrift && 2*len(stopped) > len(traced) && (v.movedUnseen(router, stopped) || v.overtaken(router, next, stopped)) {
			return router
		}
	}
	return netip.Addr{}
}

// movedUnseen reports whether most flows that stop at a router died as they moved, and no next router has answered them since.
func (v *view) movedUnseen(router netip.Addr, stopped []*witness) bool {
	carried := v.wasDeadEnd(router) // A later trial has a later onset.
	blind := keep(stopped, func(w *witness) bool {
		worked := slices.ContainsFunc(w.Past, func(b bygone) bool { return b.At >= w.Flow.Since && b.Count.K < b.Count.N })
		return w.Flow.Moved && !worked && w.path[v.stop(w)+1].hole() && (w.Flow.Since >= v.Onset.Add(-v.Patience) || carried || len(w.Past) > 0)
	})
	return 2*len(blind) > len(stopped)
}

// overtaken reports whether a router moved flows to another branch, where they die too, after the stopped ones had come to own.
func (v *view) overtaken(router, own netip.Addr, stopped []*witness) bool {
	var came []clock.Time
	for _, w := range stopped {
		if w.path[v.stop(w)+1].addr == own {
			came = append(came, w.Flow.Since)
		}
	}
	if len(came) < leastAdrift {
		return false
	}
	// A few are dated anew while they are dead, as their agents withdraw hops.
	slices.Sort(came)
	last := came[(len(came)-1)*3/4]
	var answered clock.Time
	for _, b := range pastOf(stopped) {
		if b.Count.rate() < 0.5 {
			answered = b.At
		}
	}
	// Those that a finding explains go by its onset.
	dead := slices.DeleteFunc(v.movedAndDead(), func(m *member) bool { return v.byID[m.Flow.ID] == nil })
	for _, t := range v.faults {
		// Flows that outlived another fault's onset did not cross it.
		if !v.is(t) && answered <= t.Onset.Add(v.Patience) {
			dead = append(dead, t.Members...)
		}
	}
	moved, later := 0, 0
	for _, m := range dead {
		hops := m.Flow.Hops
		next := 1 + slices.IndexFunc(hops, func(h seam.Hop) bool { return h.Addr.IsValid() && v.router(h.Addr).Kin == router })
		if next > 0 && next < len(hops) && hops[next].Addr.IsValid() && hops[next].Addr != own {
			// Flows that lived long after a move would have shown it.
			moved, later = moved+1, later+int(oneIf(m.Flow.Since > max(last, answered.Add(-deadTraced))))
		}
	}
	return later >= leastAdrift && 4*later > 3*moved
}

// movedAndDead returns bare copies of the members that were traced on a new path, and now lose every probe.
func (t *trial) movedAndDead() (dead []*member) {
	for i := 0; t.Symptom == loss && i < len(t.Members); i++ {
		if m := t.Members[i]; m.Flow.Moved && m.Flow.Since <= m.Flow.Traced && m.losesAll() {
			dead = append(dead, &member{Flow: m.Flow})
		}
	}
	return dead
}

// losesAll reports whether a member has had several round trips tried, and lost them all.
func (m *member) losesAll() bool {
	sent := 0.0
	for _, s := range m.endToEnd() {
		if s.Both.K != s.Both.N {
			return false
		}
		sent += s.Both.N
	}
	return sent >= 2
}
