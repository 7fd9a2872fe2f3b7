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
	// A later spell may be dated from when it was noticed, up to noticedWithin after it began.
	noticedWithin = 10 * time.Second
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
	if v.Open() {
		a.Late = max(a.Late, a.Ends[v.ID].Late)
	} else {
		ends[v.ID] = a.endOf(old, v)
	}
	a.Ends = ends
	return a
}

func (a Arrears) endOf(open, ended *verdict.Verdict) End {
	until := ended.Watermark
	if ended.Ended != 0 {
		until = ended.Ended
	} else if open.OutOfSight() {
		until = open.Measured
	}
	return End{open.Began(), until, a.LateFor(open)}
}

// Inherited returns the arrears of the verdicts that ended under a release which kept none, by their changes.
func Inherited(changes []verdict.Verdict, records map[string]*Record) Arrears {
	a, last := Arrears{}, map[string]*verdict.Verdict{}
	for i := range changes {
		v := &changes[i]
		if old := last[v.ID]; v.Open() {
			delete(a.Ends, v.ID)
		} else if old != nil && Grows(old) && records[v.ID] != nil {
			if a.Ends == nil {
				a.Ends = map[string]End{}
			}
			a.Ends[v.ID] = a.endOf(old, v)
		}
		last[v.ID] = v
	}
	return a
}

// Lulls returns the times between a verdict's spells in which it surely hurt nothing.
func Lulls(v *verdict.Verdict) (lulls []verdict.Spell) {
	for i := 1; i < len(v.Spells); i++ {
		// The spells that it has forgotten came after the first.
		if i > 1 || len(v.Spells) > v.Recurrences {
			lulls = append(lulls, verdict.Spell{From: v.Spells[i-1].To, To: v.Spells[i].From.Add(-noticedWithin)})
		}
	}
	return lulls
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
// Any new row ends its claim to be whole, since the prefixes behind a past route's last router are not inferred.
func Review(id string, old *Record, crossed *Set, cut clock.Time) []Update {
	next := Update{ID: id, After: old.Revision(), Record: *old}
	if next.Blocks, next.Reviewed, next.Partial = nil, cut, old.Partial || crossed.Partial; len(crossed.entries) == 0 {
		return []Update{next}
	}
	// A past route's egress is not known, so a row of its site by any egress stands for it.
	all, origins, news := old.Set(), map[string]Sites{}, new(Set)
	for _, name := range all.names {
		origins[siteOf(name)] = origins[siteOf(name)].Or(all.Site(name))
	}
	for _, e := range crossed.inOrder() {
		for i := range e.all.each() {
			if own := origins[siteOf(crossed.names[i])]; own.without(all.cellOf(e.prefix).all) == own {
				news.Add(news.Site(crossed.names[i]), e.prefix, false)
			}
		}
	}
	if len(news.entries) == 0 {
		return []Update{next}
	}
	next.Summary, next.Partial = news.subtract(old), true
	return next.carrying(news.blocks())
}
