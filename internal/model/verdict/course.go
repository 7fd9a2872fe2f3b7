package verdict

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	maxSpells = 50
	// A series keeps its first and last samples as they are, and the rest summed into about so many.
	sharpFirst, sharpLast, middleSamples = 40, 60, 100
)

// Spell is a time in which a recurring fault did harm. To is 0 while it lasts.
type Spell struct {
	From clock.Time `json:"from"`
	To   clock.Time `json:"to,omitzero"`
}

// Began returns the start of the first spell.
func (v *Verdict) Began() clock.Time {
	if len(v.Spells) > 0 {
		return v.Spells[0].From
	}
	return v.Since
}

// Follow adds to a solver's verdict what outlives any one answer: its severity, its
// spells and its whole series. old is its last version, or nil, and is not changed.
func (v *Verdict) Follow(old *Verdict) {
	if old == nil {
		old = &Verdict{State: v.State, Severity: Info, Shown: v.Watermark}
	}
	v.Shown = cmp.Or(old.Shown, old.Watermark)
	// An alert that grew quieter would read as a repair. But what a name deserved goes with it.
	v.Severity = v.deserves(v.Shown)
	if old.Graded().Above(v.Severity) && v.RefutedAt <= old.RefutedAt {
		v.Severity = old.Graded()
	}
	if v.Site = old.Site; v.Evidence != nil {
		v.followSite(old)
	}
	v.followSpells(old)
	series := old.Held
	if old.Evidence != nil {
		series = old.Evidence.Series
	}
	if v.Evidence == nil {
		v.Held = series
	} else if v.Evidence != old.Evidence {
		whole := *v.Evidence
		whole.Series = thinned(joined(series, whole.Series))
		v.Evidence = &whole
	}
}

func (v *Verdict) followSpells(old *Verdict) {
	v.Spells, v.Recurrences = old.Spells, old.Recurrences
	switch was, is := old.State == Cleared, v.State == Cleared; {
	case is:
		ended := cmp.Or(v.Ended, old.Ended, v.Watermark)
		if !v.EndUnseen {
			v.Ended = ended
		}
		if !was && v.Spells != nil {
			v.Spells = slices.Clone(v.Spells)
			last := &v.Spells[len(v.Spells)-1]
			last.To = max(ended, last.From)
		}
	case was:
		ended, again := cmp.Or(old.Ended, old.Watermark), v.Since
		if old.EndUnseen {
			ended = max(old.Measured, old.Since)
		}
		if again <= ended {
			again = v.Watermark
		}
		if v.Spells == nil {
			v.Spells = []Spell{{old.Since, ended}}
		}
		v.Spells = slices.Concat(v.Spells[:1], v.Spells[max(1, len(v.Spells)+2-maxSpells):], []Spell{{From: again}})
		v.Recurrences++
	}
}

// joined puts the newer samples in place of those of the same time, unless these are summed already.
func joined(older, newer []Sample) []Sample {
	if len(newer) == 0 {
		return older
	}
	keep := 0
	for i, s := range older {
		if s.Time < newer[0].Time || s.Seconds > 0 {
			keep = i + 1
		}
	}
	if keep > 0 {
		last := older[keep-1]
		newer = slices.DeleteFunc(slices.Clone(newer), func(s Sample) bool { return s.Time <= last.Time || s.Time < last.End() })
	}
	return slices.Concat(older[:keep], newer)
}

// End returns when a summed sample ends, or else its start.
func (s Sample) End() clock.Time { return s.Time.Add(time.Duration(s.Seconds) * time.Second) }

// thinned sums the middle of a long series into stretches of equal length.
func thinned(series []Sample) []Sample {
	if len(series) <= sharpFirst+2*middleSamples+sharpLast {
		return series
	}
	middle, rest := series[sharpFirst:len(series)-sharpLast], series[len(series)-sharpLast:]
	width := time.Second
	for rest[0].Time.Sub(middle[0].Time) > middleSamples*width {
		width *= 2
	}
	stretch := func(s Sample) time.Duration { return s.Time.Sub(middle[0].Time) / width }
	sums := slices.Clone(series[:sharpFirst])
	for i, s := range middle {
		if i == 0 || stretch(s) != stretch(middle[i-1]) {
			sums = append(sums, Sample{Time: s.Time})
		}
		sum := &sums[len(sums)-1]
		if sent := sum.Sent + s.Sent; sent > 0 {
			sum.AddedDelayMs += (s.AddedDelayMs - sum.AddedDelayMs) * float64(s.Sent) / float64(sent)
		}
		sum.Sent, sum.Lost = sum.Sent+s.Sent, sum.Lost+s.Lost
		sum.Seconds = max(int(s.End().Sub(sum.Time)/time.Second), int(s.Time.Sub(sum.Time)/time.Second)+1)
	}
	return append(sums, rest...)
}
