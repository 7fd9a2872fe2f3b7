package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// A trial proves a fault's direction once, and then holds it. An upgrade drops the trial, and if agents restart too that proof cannot be had again:
// no hop past a dead link is heard from, and no flow round a slow one was timed before it.
// So a new trial places the harm afresh, but takes its direction from the verdict.

// provedOutward returns the links of a name whose way out was proved. The first release, which set no Measured, asked for no second witness.
func provedOutward(v *verdict.Verdict) []verdict.Link {
	mirrored := func(l verdict.Link) bool {
		return slices.ContainsFunc(v.Links, func(o verdict.Link) bool { return o.Near == l.Far && o.Far == l.Near })
	}
	if v.State != verdict.Named || v.Measured == 0 || slices.ContainsFunc(v.Links, mirrored) {
		return nil
	}
	return v.Links
}

// inheritedOn returns the links of the inherited name that a trial's harm on some links bears out, unless it has cleared or been refuted.
func (s *Solver) inheritedOn(t *trial, links []verdict.Link) []verdict.Link {
	for _, p := range s.Problems {
		if len(p.Outward) == 0 || p.Symptom != t.Symptom || !p.InNetwork || p.life.Phase != incident.Hurt {
			continue
		}
		was, is := p.verdict().Loss, t.Rise
		if t.Symptom == delay {
			was, is = p.Excess.Seconds(), t.Excess.Seconds()
		}
		if max(was, is) < 2*min(was, is) && anyPair(links, p.Outward, s.sameAsShown) {
			return p.Outward
		}
	}
	return nil
}

// inheritsDirection reports whether a claim is of such harm, with siblings or hop replies to bear it out and nothing against it.
func (v *view) inheritsDirection(c *claim, b bearing) bool {
	if v.inheritedOn(v.trial, c.Links) == nil {
		return false
	}
	borneOut := b.siblings >= v.Witness && b.controls <= -v.Witness || v.bracketed() && evenness(c.ends) > 0
	return borneOut && b.outward() > -v.Bracket && b.second() > -v.Bracket && b.controls < v.Witness
}

// cutToInherited ends a dead link's first claim where the inherited name does, if no hop from there on has been heard from.
// The probes that removed the later links cannot be sent again, and those may be another network's. Holding the finding widens it if it must.
func (v *view) cutToInherited(c *claim, all []*rival, best *rival) {
	if v.Symptom != loss || v.p <= 0.9 || !v.testing() || c.Scope == verdict.ScopeRouter {
		return
	}
	links := v.inheritedOn(v.trial, c.Links)
	if links == nil {
		return
	}
	to := v.stretchOver(c.along.Flow, links[len(links)-1:]).to
	heard := func(w *witness) bool {
		past := v.stretchOver(w.Flow, links[len(links)-1:]).to
		return past > 0 && (v.stop(w) >= past || slices.ContainsFunc(w.hops, func(h hopCount) bool { return h.ttl >= past }))
	}
	if to > c.along.from && to < c.along.to && !slices.ContainsFunc(keep(v.panel, (*witness).dead), heard) {
		c.along.to = to
		v.spell(c, all, best)
	}
}
