package solve

import "slices"

// goBack returns to an earlier suspect whose other flows suffer far more than the panel, and reports whether it did.
// Rationed routers leave holes, and a trial can spend its moves on them and end up with the few flows that have one.
func (v *view) goBack(open []*rival) bool {
	if v.rationed() <= 1 || !v.testing() || !v.waited(v.Patience/2) || len(v.Tried) > 2*maxMoves {
		return false
	}
	wider := first(open, func(r *rival) bool {
		return r.Kind < router && r.against < v.Bracket && r.beside >= 2*max(v.Hurt, v.gain) && r.drawable() != v.Suspect && slices.Contains(v.Tried, r.drawable())
	})
	// A suspect with a hole, or with one site's address, has only some of a link's flows, and those fade as holes are filled.
	if best := open[0]; wider == nil && v.rationing && v.Suspect.Kind != arrival && best.drawable().Kind == arrival && best.beside >= 0 {
		wider = best
	}
	if wider != nil {
		v.aim(v.court, wider.drawable())
	}
	return wider != nil
}
