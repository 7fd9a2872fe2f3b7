package solve

// A fault hurts the same flows for as long as it lasts. Its trial goes on to whichever flows suffer,
// so after the repair it finds those of other faults, and they would keep the name alive.

// surelySuffers is the chance at which a flow is taken to meet the fault.
const surelySuffers = 0.97

// noteSufferers marks the flows that a new finding rests on.
func (v *view) noteSufferers() {
	for _, m := range v.Members {
		m.Suffered = 0
	}
	for _, w := range v.panel {
		w.Suffered = v.p * oneIf(w.suffers[v.cell] > surelySuffers)
	}
}

// leftItsFlows reports whether the flows that a finding rested on have lately been well.
func (v *view) leftItsFlows() bool {
	if v.Finding.Kind != inNetwork || v.Finding.Bursts || v.bursts || !v.Live || v.Symptom != loss {
		return false
	}
	hurt := 0.0
	for _, w := range keep(v.panel, func(w *witness) bool { return w.Suffered > 0 }) {
		// A first measure may be twice too high, and any one flow may have moved or met another fault.
		evidence := w.since(v.Heard.Add(-4*v.Patience)).versus(v.over(min(w.Suffered/2, heavy)), v.base)
		hurt += max(-v.Witness, min(evidence, v.Witness))
	}
	return hurt <= -v.Margin
}
