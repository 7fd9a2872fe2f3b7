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
	if wider != nil {
		v.aim(v.court, wider.drawable())
	}
	return wider != nil
}
