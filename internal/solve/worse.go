package solve

import (
	"slices"

	"hopscope/internal/solve/incident"
)

// A link may lose a little of all flows and most of a few, as when a bundle has a dead member and the others are full.
// A trial sets those few aside. They must still be witnesses, or the end of the lesser loss would pass for a repair.

// farWorse returns a few of the flows that lose far more than the fault explains, and may do so at its place:
// their targets answer other flows far better, and no router past the place has.
func (v *view) farWorse(on []crossing) []*witness {
	const most = 4
	var worse []*witness
	// With no place, no hop can show that a flow's loss lies elsewhere. So it must at least be new.
	mayLieThere := func(c crossing) bool {
		if v.Finding.placed() {
			return v.Finding.Kind == inNetwork
		}
		return !v.Suspect.isEnd() && c.Flow.Usual > 0 && !c.Flow.Peer
	}
	for _, c := range on {
		if v.Symptom != loss || !v.Live || !mayLieThere(c) || !v.otherwiseHurt(c.witness) || c.rate() < incident.LeastWorse {
			continue
		}
		better := func(o count) bool { return o.versus(c.rate()/4, min(c.rate(), 0.95)) >= v.Witness }
		spared := func(o *witness) bool { return o.Flow.Tuple.Dst == c.Flow.Tuple.Dst && better(o.count) }
		passes := false
		for ttl := c.within.to; ttl <= len(c.Flow.Hops); ttl++ {
			passes = passes || better(c.hopAt(ttl))
		}
		if !passes && v.plainlyOver(c.witness) && (slices.ContainsFunc(v.panel, spared) || slices.ContainsFunc(v.others, spared)) {
			worse = append(worse, c.witness)
		}
	}
	return spread(worse, most)
}

// plainlyOver reports whether a flow's loss is no run of bad luck under the fault.
// Where that comes and goes, each of its probes is set against what the whole panel lost just then.
func (v *view) plainlyOver(w *witness) bool {
	rate := min(w.rate(), 0.99)
	if !v.bursts {
		return w.versus(rate, v.over(v.p)) >= v.Hurt
	}
	evidence := 0.0
	for _, a := range w.Arms {
		for _, s := range a.Slots {
			if a.TTL == 0 && s.At >= v.since() {
				anyway := min(rate, max(v.over(v.p), v.moment(s.At).all.rate()))
				evidence += count{s.Both.N + s.OneWay.N, s.Both.K + s.OneWay.K}.versus(rate, anyway)
			}
		}
	}
	return evidence >= v.Hurt
}
