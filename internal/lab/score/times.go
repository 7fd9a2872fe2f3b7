package score

import (
	"fmt"
	"math"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// toleranceS is how far from the truth since and ended may be.
const toleranceS = 5

// Stamp is a time that a verdict gives, against the truth.
type Stamp struct {
	// ErrorS is above 0 if the time given is late. It means nothing if the verdict marks the time as Unknown.
	ErrorS  float64 `json:"error_s"`
	Unknown bool    `json:"unknown,omitempty"`
}

func (s *Stamp) wrong() bool { return s != nil && !s.Unknown && math.Abs(s.ErrorS) > toleranceS }

// startOf returns the moment of second 0. No watermark is ahead of its read, so on the wall clock this is early by the least age that one had.
func startOf(history []verdict.Line) (start clock.Time) {
	for i := range history {
		start = max(start, history[i].Watermark-clock.FromSeconds(history[i].AtS))
	}
	return start
}

// judgeTimes checks since and ended, as last given by the first verdict that named each fault alone. Any spell's start or end will do.
func (t *tracker) judgeTimes(faults []Fault, start clock.Time) {
	for _, ep := range t.episodes {
		f, first := &faults[ep.events[0]], math.Inf(1)
		for _, tr := range t.tracks {
			mine := func(v version) bool { return v.Verdict != nil && v.tie == byName && v.only(ep) && v.read.to >= ep.AtS }
			i := slices.IndexFunc(tr.versions, mine)
			if i < 0 || tr.versions[i].read.from >= first {
				continue
			}
			first, f.Since, f.Ended = tr.versions[i].read.from, nil, nil
			for _, v := range tr.versions[i:] {
				if !mine(v) || v.Since == 0 {
					break
				}
				f.Since, f.Ended = stamp(v.Since.Sub(start).Seconds(), v.SinceUnknown, ep, func(s span) float64 { return s.from }), nil
				if v.State == verdict.Cleared && !ep.goesOn(v.read.from) {
					f.Ended = stamp(v.Ended.Sub(start).Seconds(), v.Ended == 0, ep, func(s span) float64 { return s.to })
				}
			}
		}
	}
}

func stamp(givenS float64, unknown bool, ep *episode, edge func(span) float64) *Stamp {
	if unknown {
		return &Stamp{Unknown: true}
	}
	var best *Stamp
	for _, s := range ep.spells {
		if off := givenS - edge(s); !math.IsInf(off, 0) && (best == nil || math.Abs(off) < math.Abs(best.ErrorS)) {
			best = &Stamp{ErrorS: off}
		}
	}
	return best
}

// Stamps counts how the times of one kind fared.
type Stamps struct {
	Right   int `json:"within_5_s"`
	Wrong   int `json:"wrong"`
	Unknown int `json:"unknown"`
}

func (s *Stamps) add(stamp *Stamp) {
	switch {
	case stamp == nil:
	case stamp.Unknown:
		s.Unknown++
	case stamp.wrong():
		s.Wrong++
	default:
		s.Right++
	}
}

func (s Stamps) String() string {
	return fmt.Sprintf("%d within %d s, %d further off, %d marked unknown", s.Right, toleranceS, s.Wrong, s.Unknown)
}
