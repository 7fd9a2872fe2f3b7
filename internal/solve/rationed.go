package solve

import (
	"cmp"
	"slices"
)

// Where routers ration their replies, those say too little of a light loss, and a name rests on flows alone.
// A few agents then carry the whole trial, so their probes go to whatever the name still waits for. See journal/bugs/names-on-rations-were-late.md.

const (
	// A trial is on rations with rationedForEach rationed routers, and as many again for each that has given more.
	rationedForEach = 4
	// Routers also seem rationed when agents are too busy to ask. A trial that has been sent servedProbes is not held up by that.
	servedProbes = 1500
	// Once siblings have shown the way out, a settled question keeps restDose of its probes, and an open one gets pressDose.
	restDose, pressDose = 0.25, 1.5
)

// onRations reports whether a trial of light loss leans to the way out, has no name yet, and can expect little of its routers.
func (t *trial) onRations() bool {
	if !t.Leaning || !t.testing() || t.Symptom != loss || t.Rise > heavy || t.Suspect.isEnd() {
		return false
	}
	generous := 0
	for i := range t.Paces {
		generous += int(oneIf(t.Paces[i].Generous))
	}
	return t.rationed() >= rationedForEach*(generous+1) && t.probes() >= servedProbes
}

// probes counts those that the trial still weighs.
func (t *trial) probes() (sum float64) {
	for _, m := range t.Members {
		for _, a := range m.Arms {
			for _, s := range a.Slots {
				sum += s.Both.N + s.OneWay.N
			}
		}
	}
	return sum
}

// bestProbedFirst returns the trials in the order in which they keep a place that several are at.
// That is by age, but for those on rations, whose probes take long to gather again.
func bestProbedFirst(trials []*trial) []*trial {
	probes := map[*trial]float64{}
	for _, t := range trials {
		if t.onRations() {
			probes[t] = t.probes()
		}
	}
	if len(probes) == 0 {
		return trials
	}
	trials = slices.Clone(trials)
	slices.SortStableFunc(trials, func(a, b *trial) int { return cmp.Compare(probes[b], probes[a]) })
	return trials
}

// pickedForLoss reports whether a flow is in the trial for a lost probe, so that its harm says nothing of the share that suffers.
// One that was drawn blindly too is as good as any. That matters on rations, where seeds may be most of the flows that show the suspect.
func (v *view) pickedForLoss(w *witness) bool {
	return w.Seed && v.Live && (!w.Fair || !v.rationing)
}

// repeatsLink reports whether a rival is one of a claim's links over again, from another address of its near router.
// A fault there would be no second one. Where routers answer by the link out, each site sees such a link.
func (v *view) repeatsLink(r *rival, along bounds) bool {
	if r.Kind != span || !v.rationing {
		return false
	}
	x := r.first()
	link := bounds{x.witness, x.within}.link()
	return slices.ContainsFunc(along.legs[along.from+1:along.to+1], func(l leg) bool {
		return v.sameLink(link, bounds{along.witness, l.within}.link())
	})
}

// siblingsHaveSpoken reports whether a trial on rations has all that it needs of its pairs, and no sign that some flows are spared.
func (v *view) siblingsHaveSpoken() bool {
	b := v.bearing
	shown := b.outward() >= v.Outward && b.without >= v.Outward-v.Bracket && b.controls <= -v.Margin
	return v.rationing && v.testing() && shown && v.sum.evenness() > -v.Witness
}

// wantWhatIsLeft presses the panel until all its flows are seen to suffer, and the open rivals' other flows while the claim is too wide.
func (v *view) wantWhatIsLeft(want prescription, sufferers []*witness, dose float64) {
	v.wantPanel(want, sufferers, restDose*dose)
	v.wantControls(want, restDose*dose)
	if v.sum.evenness() < v.Margin+v.Bracket {
		blind := keep(v.panel, func(w *witness) bool { return !v.pickedForLoss(w) })
		want.share(blind, v.Panel, v.PanelRate*pressDose*dose)
	}
	if v.why == tooWide {
		want.share(v.besideOpenRivals(), 2*v.Controls, v.ControlRate*pressDose*dose)
	}
}

// besideOpenRivals returns the flows that avoid the suspect and cross a rival that is still open. They may be very few of the controls.
func (v *view) besideOpenRivals() (flows []*witness) {
	for _, r := range v.weighed {
		for _, c := range r.off {
			if c.sure && r.against < v.Sure+openBy {
				flows = including(flows, c.witness)
			}
		}
	}
	return flows
}
