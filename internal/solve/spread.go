package solve

import (
	"slices"

	"hopscope/internal/model/seam"
)

// An echo spares some flows of a place. If it comes to spare none, another fault may have begun there.
// So it also seems when a trial outvotes their agent. Nothing has begun if they are still well, and the loss is still its cause's.

// A sparing lists the flows that a trial last saw an echo spare.
type sparing struct {
	Trial seam.TrialID
	Flows []seam.FlowID
}

// hasSpread notes with a cause which flows a harm spares, and reports whether it has since come to hurt them too.
func (s *Solver) hasSpread(w *harm, cause *problem) bool {
	trialOf := func(id seam.TrialID) *trial { return first(s.Trials, func(t *trial) bool { return t.ID == id }) }
	t, whole := trialOf(w.Trial), w.total() && w.Partial > w.Began.To
	if t == nil {
		return whole
	}
	well := func(c count) float64 { return c.versus(t.Base, min(0.99, t.Base+w.Rate)) }
	if !whole && w.Partial == t.Heard {
		now := sparing{Trial: t.ID}
		for _, m := range t.Members {
			if well(m.since(0)) >= s.params.Witness && s.acrossAny(m.Flow, []place{w.Place}) {
				now.Flows = append(now.Flows, m.Flow.ID)
			}
		}
		cause.Spared = append(slices.DeleteFunc(cause.Spared, func(o sparing) bool { return o.Trial == t.ID || trialOf(o.Trial) == nil }), now)
	}
	i := slices.IndexFunc(cause.Spared, func(o sparing) bool { return o.Trial == t.ID && len(o.Flows) > 0 })
	sameLoss := w.Symptom == loss && min(w.Rate, cause.Rate) > 0.85*max(w.Rate, cause.Rate)
	if !whole || !sameLoss || i < 0 {
		return whole
	}
	var since count
	for _, m := range t.Members {
		since.add(m.since(w.Partial), oneIf(slices.Contains(cause.Spared[i].Flows, m.Flow.ID)))
	}
	return well(since) < s.params.Margin
}
