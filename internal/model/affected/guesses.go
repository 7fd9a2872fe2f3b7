package affected

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// The solver cuts a segment down for two minutes. A later change is a repair of one part, whose rows must stay.
	segmentNarrowsFor = 2*time.Minute + narrowsFor
	mostGuesses       = 64
)

// Guesses are the places that have given rows to a verdict's record, and may yet prove healthy. The zero value has none.
type Guesses []guess

type guess struct {
	verdict.Place
	until clock.Time
	// A name has the verdict's count of recurrences, and whether it has stood for another fault.
	named, moved bool
	spell        int
}

// moved reports whether the verdict has come back from a clear under a name that is no part of its old one.
// Its record then has the rows of two faults, and a survey cannot tell which are whose.
func (g Guesses) moved(v *verdict.Verdict) bool {
	if len(g) == 0 || !g[0].named {
		return false
	}
	outside := func(l verdict.Link) bool { return !slices.Contains(g[0].Links, l) }
	return g[0].moved || g[0].spell != v.Recurrences && slices.ContainsFunc(v.Links, outside)
}

func samePlace(a, b verdict.Place) bool {
	return slices.Equal(a.Links, b.Links) && slices.Equal(a.Routers, b.Routers)
}

// After returns those that stand once the verdict has been surveyed.
func (g Guesses) After(v *verdict.Verdict, now clock.Time) Guesses {
	if v.State == verdict.Named {
		name := guess{Place: v.Place, until: now.Add(narrowsFor), named: true, moved: g.moved(v), spell: v.Recurrences}
		if v.Scope == verdict.ScopeSegment {
			name.until = now.Add(segmentNarrowsFor)
		}
		if len(g) > 0 && samePlace(g[0].Place, v.Place) {
			name.until = min(name.until, g[0].until)
		}
		return Guesses{name}
	}
	for _, p := range Places(v) {
		if len(g) < mostGuesses && !slices.ContainsFunc(g, func(old guess) bool { return samePlace(old.Place, p) }) {
			g = append(slices.Clip(g), guess{Place: p, until: math.MaxInt64})
		}
	}
	return g
}

// Links returns those that gave the record its rows, if the verdict has had its name and its spell since that survey.
func (g Guesses) Links(r *Record, v *verdict.Verdict) []verdict.Link {
	if len(g) != 1 || !g[0].named || g[0].spell != v.Recurrences || !r.Covers(v) {
		return nil
	}
	return g[0].Links
}

// Outdone returns a verdict that suspects the places which v's name has replaced, or nil if there are none.
func (g Guesses) Outdone(v *verdict.Verdict, now clock.Time) *verdict.Verdict {
	var places []verdict.Place
	for _, old := range g {
		if now < old.until && !samePlace(old.Place, v.Place) {
			places = append(places, old.Place)
		}
	}
	if v.State != verdict.Named || places == nil || g.moved(v) {
		return nil
	}
	return &verdict.Verdict{State: verdict.Undetermined, Since: v.Began(), Candidates: places}
}

// Updates is the package's, for one who knows which places gave the record its rows. outdone is a survey of those that
// Outdone returns, or nil. Only that drops a name's rows: traffic that has been steered away is in no new survey.
func (g Guesses) Updates(old *Record, v *verdict.Verdict, found, outdone *Set, now clock.Time) []Update {
	switch {
	case g == nil || old == nil || !old.Named:
		return Updates(old, v, found, now)
	case outdone == nil:
		return updates(old, v, found, now, false)
	}
	return narrowed(old, v, found, outdone, now)
}

// narrowed is Updates for a named record whose new name has replaced other places, given a survey of those too.
// It drops only the rows that still cross them, so traffic that has been steered away stays listed. It uses up both sets.
func narrowed(old *Record, v *verdict.Verdict, found, outdone *Set, now clock.Time) []Update {
	// The two share their numbering of the sites.
	kept := Set{names: outdone.names, bits: outdone.bits}
	old.addTo(&kept)
	kept.rewrite(func(e entry) cell {
		gone := outdone.cellOf(e.prefix).all
		return cell{e.all.without(gone), e.measured.without(gone)}
	})
	found.addAll(&kept)
	return updates(old, v, found, now, true)
}
