package solve

import (
	"slices"

	"hopscope/internal/model/seam"
)

// An agent that restarts finds only flows that work, so nothing would cross a dead link. An open verdict asks for its own dead flows again.
// Those once got through, which tells them from flows that a firewall has always dropped.

// A flow is dead once deadAfter probes in a row are lost.
const deadAfter = 4

// revive calls for the panel's dead flows whose probes have stopped, while few others are probed.
func (v *view) revive() {
	if v.Symptom != loss || !v.Live || v.now.Sub(v.Revived) < v.Patience {
		return
	}
	v.Revived = v.now
	dead := keep(v.panel, func(w *witness) bool { return w.Missed >= deadAfter && !w.Flow.Peer })
	gone := keep(dead, func(w *witness) bool { return !w.Flow.Live || v.now.Sub(max(w.Probed, v.Opened)) > blindAfter })
	if len(gone) == 0 || len(dead)-len(gone) >= v.Controls/2 {
		return
	}
	tag := slices.IndexFunc(v.Calls, func(c call) bool { return c.Purpose == forRevival })
	if tag < 0 {
		tag, v.Calls = len(v.Calls), append(v.Calls, call{Purpose: forRevival})
	}
	for _, w := range spread(gone, v.Controls) {
		v.order.Revivals = append(v.order.Revivals, seam.Revival{Tag: uint32(tag), Flow: w.Flow.ID, Agent: w.Flow.Agent, Tuple: w.Flow.Tuple})
	}
}

// rejoin has a revived flow take over from the member that it was.
func (t *trial) rejoin(f *seam.Flow) {
	for _, was := range t.Members {
		if was.Flow.Tuple == f.Tuple && was.Flow.ID != f.ID && was.Missed > 0 {
			m := t.join(lendPath(f, was.Flow))
			m.Missed, m.Probed, m.Before, was.Missed = was.Missed*oneIf(!f.Reached), f.Traced, was.Before, 0
		}
	}
}

// lendPath returns a flow with the path that it had before, if its trace stops short on that. It would have kept that path, had it not gone.
func lendPath(f, was *seam.Flow) *seam.Flow {
	if f.Reached {
		return f
	}
	lent := *f
	lent.Hops, lent.Reached, lent.Back, lent.Since, lent.Moved, lent.Lent = slices.Clone(was.Hops), was.Reached, was.Back, was.Since, was.Moved, true
	for i := range lent.Hops {
		lent.Hops[i].Fresh = false
	}
	for i, hop := range f.Hops {
		if !hop.Fresh {
			continue
		}
		if i >= len(was.Hops) || was.Hops[i].Addr.IsValid() && was.Hops[i].Addr != hop.Addr {
			return f
		}
		lent.Hops[i].Fresh = was.Hops[i].Addr.IsValid()
	}
	return &lent
}
