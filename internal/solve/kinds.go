package solve

import (
	"math"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// A fault may hurt one kind of packet and spare the rest. A trial that sees this narrows itself to that kind.
// From then on its panel, controls, siblings and hop probes are all of the kind, and no other flow can clear a place or end a finding.
// It keeps a few flows of other kinds across the suspect, only to tell whether it should stay narrow.

// narrowing is what a trial knows of the kind that suffers.
type narrowing struct {
	// Only is the kind that it weighs. Shown is set once other flows were shown to be spared.
	Only  evidence.Kind
	Shown bool
}

// shownKind returns the kind that alone suffers, as far as that is proved.
func (t *trial) shownKind() evidence.Kind {
	if t.Kinds.Shown {
		return t.Kinds.Only
	}
	return evidence.AnyKind
}

// likelyKind returns the kind that an alarm's flows are of far more often than chance would have it. That saves a trial its first round trip.
func (a *alarm) likelyKind() evidence.Kind {
	const usual, singledOut, enough = 0.33, 0.85, 3
	if a.large {
		return evidence.Large
	}
	flows := make([]*seam.Flow, len(a.witnesses))
	for i := range flows {
		flows[i] = a.witnesses[i].Flow
	}
	for _, kind := range kindsOf(flows) {
		odds := 0.0
		for _, f := range flows {
			switch {
			case f.Peer:
			case kind.Has(&f.Tuple):
				odds += math.Log(singledOut / usual)
			default:
				odds += math.Log((1 - singledOut) / (1 - usual))
			}
		}
		// Most flows are of class 0, so chance does put them there.
		if odds >= enough && kind != evidence.OfDSCP(0) {
			return kind
		}
	}
	return evidence.AnyKind
}

// kindsOf lists the kinds that some of the flows are of. Flows between agents are all UDP, and differ in so much else that they play no part.
func kindsOf(flows []*seam.Flow) (kinds []evidence.Kind) {
	for _, f := range flows {
		for _, kind := range [...]evidence.Kind{evidence.Large, evidence.Datagrams, evidence.OfDSCP(f.Tuple.DSCP())} {
			if !f.Peer && kind.Has(&f.Tuple) {
				kinds = including(kinds, kind)
			}
		}
	}
	return kinds
}

// setAside reports whether a member is of another kind than the trial weighs, and keeps it for comparison if it crosses the suspect.
func (v *view) setAside(m *member, across *seam.Draw) bool {
	if v.Kinds.Only.Has(&m.Flow.Tuple) {
		return false
	}
	if _, crosses := locate(across, m.Flow); crosses && !m.Flow.Peer {
		v.unlike = append(v.unlike, &witness{member: m})
	}
	return true
}

// sumUnlike sums the end-to-end probes of those flows over the same times as the panel's.
func (v *view) sumUnlike() {
	for _, w := range v.unlike {
		w.count, _ = v.from(w.arm(0), v.since())
		w.flowOdds = v.flow(w.count, v.pickedForLoss(w))
	}
}

// singledOut is the evidence that the flows of a kind suffer while others lose a quarter as much at most, against a fault that is blind to kinds.
func (v *view) singledOut(kind evidence.Kind, flows []*witness) float64 {
	var in, out gains
	var probed, ofKind float64
	for _, w := range flows {
		if probed++; kind.Has(&w.Flow.Tuple) {
			ofKind++
			in.add(&w.gain)
		} else {
			out.add(&w.gain)
		}
	}
	if ofKind == 0 || ofKind == probed {
		return 0
	}
	cell, gain := in.best()
	lesser := 0.0
	for i := range rates {
		if 4*rates[i] <= rates[cell%len(rates)] {
			lesser = max(lesser, out[i])
		}
	}
	out.add(&in)
	_, blind := out.best()
	// However much a few flows lose, they may all be of one kind by chance.
	hurt := 0.0
	for _, w := range flows {
		hurt += w.suffers[cell] * oneIf(kind.Has(&w.Flow.Tuple) && w.gain[cell] > 0)
	}
	return min(max(0, gain)+lesser-max(0, blind), hurt*math.Log(probed/ofKind))
}

// compared returns the flows across the suspect whose kinds can be compared.
func (v *view) compared() []*witness {
	return keep(slices.Concat(v.panel, v.unlike), func(w *witness) bool { return w.N > 0 && !w.Flow.Peer })
}

// sortKinds narrows the trial to a kind, or widens it again, and reports whether it did.
func (v *view) sortKinds() bool {
	k, flows := &v.Kinds, v.compared()
	if k.Only != evidence.AnyKind {
		v.sumUnlike()
		flows = v.compared()
		v.byKind = v.singledOut(k.Only, flows)
		k.Shown = k.Shown || v.byKind >= v.Outward
		// A first guess is dropped sooner than what was shown, and so is one that harm does not bear out.
		idle := !k.Shown && v.testing() && !v.onlyPaddingToOneHost() && v.gain >= v.Witness && v.byKind < v.Bracket && v.waited(v.Patience)
		if v.byKind > -v.Bracket-v.Outward*oneIf(k.Shown) && !idle {
			return false
		}
		if v.Finding.Kind == atEnd {
			v.reopen()
		}
		v.narrowTo(evidence.AnyKind)
		return true
	}
	if v.gain < v.Witness && !slices.ContainsFunc(flows, v.plainly) {
		return false
	}
	best, most := evidence.AnyKind, v.Witness+1
	for _, kind := range kindsOf(flowsOf(flows)) {
		if e := v.singledOut(kind, flows); e > most {
			best, most = kind, e
		}
	}
	if best != evidence.AnyKind {
		v.narrowTo(best)
	}
	return best != evidence.AnyKind
}

func flowsOf(ws []*witness) []*seam.Flow {
	flows := make([]*seam.Flow, len(ws))
	for i, w := range ws {
		flows[i] = w.Flow
	}
	return flows
}

// narrowTo draws the trial's flows again, for the same suspect.
func (v *view) narrowTo(kind evidence.Kind) {
	v.Kinds, v.Couples = narrowing{Only: kind}, nil
	for _, m := range v.Members {
		m.Paired = false
	}
	tried := v.Tried
	v.aim(v.court, v.Suspect)
	v.Tried = tried
}

// callUnlike draws flows of any kind across a narrow trial's suspect, unless it has enough of other kinds there.
func (t *trial) callUnlike(c *court) {
	only, across, had := t.Kinds.Only, c.selector(t.Suspect), 0
	if only == evidence.AnyKind {
		return
	}
	for _, m := range t.Members {
		if _, crosses := locate(&across, m.Flow); crosses && m.Flow.Live == t.Live && !m.Flow.Peer && !only.Has(&m.Flow.Tuple) {
			had++
		}
	}
	if had < c.Controls {
		t.Kinds.Only = evidence.AnyKind
		t.call(c, call{Purpose: forPanel, Place: t.Suspect}, across, c.Controls*4/3, c.ControlRate*2/3)
		t.Kinds.Only = only
	}
}

// wantUnlike keeps those flows probed: hard until they are shown to be spared, and then enough to see them begin to suffer.
func (v *view) wantUnlike(want prescription, dose float64) {
	want.share(v.unlike, v.Controls, v.ControlRate*dose/(1+oneIf(v.Kinds.Shown)))
}

// bySize is the evidence for the way out that comes of large flows suffering alone. Their replies are as small as any other's.
func (v *view) bySize() float64 {
	return max(0, v.byKind) * oneIf(v.Kinds.Only == evidence.Large)
}

// refusesProbes reports whether some targets only refuse a kind of probe, and whether that is known yet. A host, or the
// firewall before it, may refuse a SYN that carries data, or stop answering UDP to a closed port. Neither hurts traffic.
func (v *view) refusesProbes(end *rival) (refuses, known bool) {
	smallSuffers := slices.ContainsFunc(end.on, func(c crossing) bool { return c.Flow.Tuple.Size == 0 && c.gain[v.cell] > 0 })
	switch only := v.Kinds.Only; {
	case end.Kind != target && end.Kind != stub, only != evidence.Datagrams && smallSuffers:
		return false, true
	case only != evidence.Datagrams && only != evidence.Large:
		v.narrowTo(evidence.Large)
		return false, false
	}
	// If small flows turn out to suffer after all, the trial widens and takes its finding back. A host that answers nothing but UDP has no others.
	spared, waited := counted(v.unlike).versus(v.base, v.over(v.least/4)) >= v.Witness, v.waited(v.Patience)
	refuses = spared || waited && v.Kinds.Only == evidence.Large
	return refuses, refuses || waited && len(v.unlike) == 0 || end.drawable() != v.Suspect
}

// onlyPaddingToOneHost reports whether all flows that suffer are padded, and go to one host. They may be too few for a finding.
func (v *view) onlyPaddingToOneHost() bool {
	hurt := v.hurt(v.panel)
	return len(hurt) > 0 && !slices.ContainsFunc(hurt, func(w *witness) bool { return w.Flow.Tuple.Size == 0 || w.Flow.Tuple.Dst != hurt[0].Flow.Tuple.Dst })
}
