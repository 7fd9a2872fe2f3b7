package solve

import (
	"math"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// A segment keeps a link until it is all but ruled out. That link may have just been repaired, and the fault be its neighbour's.
// Under the old id, the neighbour's page would be resolved as soon as the segment narrowed.

// unlikelyLinks are those of a segment that the look at some time spoke against.
type unlikelyLinks struct {
	at    clock.Time
	links []verdict.Link
}

// noteUnlikely lists the finding's links that have a witness's worth of evidence against them.
func (v *view) noteUnlikely(all []*rival) {
	if !v.Finding.narrowing(v.now) {
		return
	}
	along := v.along()
	w := along.witness
	// A flow in another fault's shadow is not in the panel, and has legs only if an earlier look has left them.
	if !slices.Contains(v.panel, w) {
		return
	}
	chances := chancesAlong(all, []crossing{{witness: w}})[w]
	chanceOf := func(s stretch) (sum float64) {
		for _, chance := range chances[2*s.from : 2*s.to+1] {
			sum += chance
		}
		return sum
	}
	v.unlikely = unlikelyLinks{at: v.now}
	for ttl := along.from + 1; ttl <= along.to; ttl = w.legs[ttl].within.to + 1 {
		step := bounds{w, w.legs[ttl].within}
		if chanceOf(step.stretch) < chanceOf(along.stretch)*math.Exp(-v.Witness) {
			v.unlikely.links = append(v.unlikely.links, step.link())
		}
	}
}

// leansAway reports whether a finding has only unlikely links in common with a cleared name. A flap is too likely the same link.
func (s *Solver) leansAway(t *trial, p *problem) bool {
	if p.open() || p.flaps() || t.unlikely.at != s.Now {
		return false
	}
	shared := slices.DeleteFunc(slices.Clone(t.Finding.forward()), func(l verdict.Link) bool { return !anyPair([]verdict.Link{l}, p.Links, s.eitherWay) })
	return eachPaired(shared, t.unlikely.links, s.atlas.sameLink)
}
