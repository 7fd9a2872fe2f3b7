package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// Once traffic has been steered off a place, only egresses cross it. They have few probes, no far agents, and lend no flows.

func onlyEgresses(ws []*witness) bool {
	return !slices.ContainsFunc(ws, func(w *witness) bool { return !evidence.IsEgress(w.Flow.Agent) })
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
