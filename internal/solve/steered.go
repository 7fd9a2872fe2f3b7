package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Once traffic has been steered off a place, only egresses cross it. They have few probes, no far agents, and lend no flows.

func onlyEgresses(ws []*witness) bool {
	return !slices.ContainsFunc(ws, func(w *witness) bool { return !evidence.IsEgress(w.Flow.Agent) })
}

// steeredOff reports whether only egresses are left on the suspect. They cannot remove its rivals again, as the traffic that has left did.
// So its name stands until probes speak against it.
func (v *view) steeredOff() bool {
	return onlyEgresses(keep(v.panel, func(w *witness) bool { return w.N > 0 }))
}

// lacksProof reports whether a finding must be made anew. Egresses' counts are always thin, so those may have faded.
func (v *view) lacksProof(faded bool) bool {
	if v.steeredOff() {
		return v.underLaterFault()
	}
	return faded
}

// underLaterFault reports whether most of a finding's flows may cross one that was made since, and is heavy enough to hide its repair.
func (v *view) underLaterFault() bool {
	f := &v.Finding
	// They may enter its near router by an address that no other flow shows, so only its far one is asked for.
	holdsMost := func(l verdict.Link) bool {
		crosses := func(w *witness) bool {
			return slices.ContainsFunc(w.Flow.Hops, func(h seam.Hop) bool { return h.Addr == l.Far })
		}
		return l.Far.IsValid() && 2*len(keep(v.panel, crosses)) > len(v.panel)
	}
	return slices.ContainsFunc(v.faults, func(t *trial) bool {
		later := &t.Finding
		return t.Symptom == v.Symptom && later.At > f.At && 2*later.Rate > f.Rate && slices.ContainsFunc(later.forward(), holdsMost)
	})
}

// flowsAreLeaving reports whether an eighth of a finding's sufferers have just been traced on other paths.
// More have left that are still to be traced, and their calm would seem to clear the place. Dead flows are left to leftBehind.
func (v *view) flowsAreLeaving() bool {
	since := max(v.Finding.At, v.now.Add(-2*v.Patience))
	sufferers, moved := 0, 0
	for _, m := range v.Members {
		if m.Suffered == 0 {
			continue
		}
		sufferers++
		if m.Flow.Moved && m.Flow.Since > since {
			moved++
		}
	}
	return v.Live && v.Finding.Rate <= 0.9 && moved >= leastAdrift && 8*moved > sufferers
}

// affordable leaves egresses only the routers within a named segment to ask, since those are the ones that cut it down.
func (v *view) affordable(routers []netip.Addr, askers []*witness) []netip.Addr {
	f := &v.Finding
	if !f.narrowing(v.now) || f.TwoWay || f.Lapsed != 0 || !onlyEgresses(askers) {
		return routers
	}
	b := v.along()
	inside := slices.DeleteFunc(slices.Clone(routers), func(id netip.Addr) bool {
		return b.witness == nil || !slices.ContainsFunc(b.path[b.from+1:b.to], func(n *node) bool { return n.ID == id })
	})
	if len(inside) == 0 {
		return routers
	}
	return inside
}

// oriented returns the finding's links, if it has shown their direction.
func (f *finding) oriented() []verdict.Link {
	if f.TwoWay {
		return nil
	}
	return f.Links
}

// keepsDirection reports whether a claim lies on links whose way out its trial has proved, and siblings still show it.
// Egresses could not get the second witness again.
func (v *view) keepsDirection(c *claim, b bearing) bool {
	proved := v.Oriented
	if v.Finding.placed() {
		proved = v.Finding.oriented()
	}
	unproved := func(l verdict.Link) bool { return !slices.Contains(proved, l) }
	return !slices.ContainsFunc(c.Links, unproved) && onlyEgresses(witnessesOf(c.ends)) && b.siblings >= v.Witness && b.controls <= -v.Witness && b.second() > -v.Bracket
}
