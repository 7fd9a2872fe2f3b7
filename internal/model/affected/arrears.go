package affected

import (
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// A survey sees the paths of its own time. Evidence that comes late may show others, so it makes a record owe a review of the past.

const (
	// Evidence is late for an open verdict if it is over lateBy old. Surveys see the rest.
	lateBy = 5 * time.Second
	// A trace from up to tracedBefore a fault may show the path that met it.
	tracedBefore = 15 * time.Minute
)

// Arrears says when evidence last came too late for surveys. It never changes once it is stored.
type Arrears struct {
	// Late is that cut for all open verdicts, and Ends has it for each that has ended.
	Late clock.Time
	Ends map[string]End
}

// End is an ended verdict's part of Arrears. It hurt between Since and Until.
type End struct{ Since, Until, Late clock.Time }

// After returns the arrears once a cut has brought evidence of some times.
func (a Arrears) After(cut clock.Time, times []verdict.Spell) Arrears {
	if slices.ContainsFunc(times, func(t verdict.Spell) bool { return cut.Sub(t.From) > lateBy }) {
		a.Late = cut
	}
	shared := true
	for id, end := range a.Ends {
		if slices.ContainsFunc(times, func(t verdict.Spell) bool { return t.From <= end.Until && end.Since.Sub(t.To) <= tracedBefore }) {
			if shared {
				a.Ends, shared = maps.Clone(a.Ends), false
			}
			a.Ends[id] = End{end.Since, end.Until, cut}
		}
	}
	return a
}

// LateFor returns when evidence last came late for an open verdict, or 0.
func (a Arrears) LateFor(v *verdict.Verdict) clock.Time {
	if a.Late < v.Began() {
		return 0
	}
	return a.Late
}

// Following returns the arrears once a verdict has gone from one version to the next. Only the records' verdicts are kept.
func (a Arrears) Following(old, v *verdict.Verdict, records map[string]*Record) Arrears {
	if old == nil || old.Open() == v.Open() || old.Open() && !Grows(old) {
		return a
	}
	ends := make(map[string]End, len(a.Ends)+1)
	for id, end := range a.Ends {
		if records[id] != nil && id != v.ID {
			ends[id] = end
		}
	}
	switch {
	case v.Open():
		a.Late = max(a.Late, a.Ends[v.ID].Late)
	case v.Ended != 0:
		ends[v.ID] = End{old.Began(), v.Ended, a.LateFor(old)}
	case old.OutOfSight():
		ends[v.ID] = End{old.Began(), old.Measured, a.LateFor(old)}
	default:
		ends[v.ID] = End{old.Began(), v.Watermark, a.LateFor(old)}
	}
	a.Ends = ends
	return a
}

// Owes reports whether the record has not been reviewed since evidence came late at that cut.
func (r *Record) Owes(late clock.Time) bool { return r != nil && late > r.Reviewed }

// AsSurveyed returns the verdict with only the links that gave rows. Once it is repaired, no probe tells which those were.
func (r *Record) AsSurveyed(v *verdict.Verdict) *verdict.Verdict {
	surveyed := *v
	if r.Links != nil && r.Covers(v) {
		surveyed.Links = r.Links
	}
	return &surveyed
}

// Review returns the steps that give a record the traffic that crossed its places, by the evidence up to a cut.
// Any new row ends its claim to be whole, since the branches beside a past route cannot be inferred.
func Review(id string, old *Record, crossed *Set, cut clock.Time) []Update {
	next := Update{ID: id, After: old.Revision(), Record: *old}
	if next.Blocks, next.Reviewed, next.Partial = nil, cut, old.Partial || crossed.Partial; len(crossed.cells) == 0 {
		return []Update{next}
	}
	// A past route's egress is not known, so a row of its site by any egress stands for it.
	all, origins := old.Set(), map[string]Sites{}
	for _, name := range all.names {
		origins[siteOf(name)] = origins[siteOf(name)].Or(all.Site(name))
	}
	grew := false
	for prefix, c := range crossed.cells {
		for i := range c.all.each() {
			if own := origins[siteOf(crossed.names[i])]; own.without(all.cells[prefix].all) == own {
				all.Add(all.Site(crossed.names[i]), prefix, false)
				grew = true
			}
		}
	}
	if !grew {
		return []Update{next}
	}
	blocks := all.absorb(old)
	next.Summary, next.Partial = all.Summary(), true
	return next.carrying(blocks)
}
