package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// A trial proves a fault's direction once, and then holds it. An upgrade drops the trial, and if agents restart too the proof cannot be had again:
// they ask no hops past a dead link, and have no flows round a slow one that were timed before it.
// So a new trial places the harm afresh, but takes its direction from the verdict.

// provedOutward returns the links of a name whose way out was proved. The release that kept no record asked for no second witness.
func provedOutward(v *verdict.Verdict) []verdict.Link {
	mirrored := func(l verdict.Link) bool {
		return slices.ContainsFunc(v.Links, func(o verdict.Link) bool { return o.Near == l.Far && o.Far == l.Near })
	}
	if v.State != verdict.Named || v.Record == nil || slices.ContainsFunc(v.Links, mirrored) {
		return nil
	}
	return v.Links
}

// bequeathed reports whether a trial's harm on some links is that of an inherited name, which has neither cleared nor been refuted since.
func (s *Solver) bequeathed(t *trial, links []verdict.Link) bool {
	return slices.ContainsFunc(s.Problems, func(p *problem) bool {
		was, is := p.verdict().Loss, t.Rise
		if t.Symptom == delay {
			was, is = p.Excess.Seconds(), t.Excess.Seconds()
		}
		return p.Symptom == t.Symptom && p.InNetwork && p.life.Phase == incident.Hurt && is < 2*was && was < 2*is && anyPair(links, p.Outward, s.sameAsShown)
	})
}

// inheritsDirection reports whether a claim is such harm, with siblings or hop replies to bear it out and nothing against it.
func (v *view) inheritsDirection(c *claim, b bearing) bool {
	borneOut := b.siblings >= v.Witness && b.controls <= -v.Witness || v.bracketed() && evenness(c.ends) > 0
	return borneOut && b.outward() > -v.Bracket && b.second() > -v.Bracket && b.controls < v.Witness && v.bequeathed(v.trial, c.Links)
}
