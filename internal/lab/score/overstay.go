package score

import (
	"fmt"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// Overstay is a verdict that was open, or paged, with nothing to excuse it.
type Overstay struct {
	ID string `json:"id"`
	// FromS and ToS are the first and the last time at which it did so. It may have had an excuse in between.
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	// Said is its last state and reason then.
	Said string `json:"said"`
}

func (o Overstay) String() string {
	return fmt.Sprintf("%s, first at %.1f s and last at %.1f s, as %s", o.ID, o.FromS, o.ToS, o.Said)
}

// overstays lists the verdicts that were open in calm, and those that paged after all that they were about.
func (t *tracker) overstays() (inCalm, stalePages []Overstay) {
	for _, tr := range t.tracks {
		var graded *verdict.Verdict
		for i := range tr.versions {
			v := &tr.versions[i]
			if v.Verdict == nil {
				continue
			}
			graded = v.graded(graded)
			if !v.open() {
				continue
			}
			inCalm = t.noteOverstay(inCalm, v, t.episodes)
			if graded.Severity == verdict.Critical && !v.Unconfirmed && v.Maintenance == "" {
				stalePages = t.noteOverstay(stalePages, v, v.about)
			}
		}
	}
	return inCalm, stalePages
}

// graded returns the version with the severity that a cluster would have given it by the end of its read. The one before may be nil.
func (v *version) graded(before *verdict.Verdict) *verdict.Verdict {
	if v.Severity != "" {
		return v.Verdict
	}
	first := *v.Verdict
	first.Follow(before)
	last := first
	last.Watermark = last.Watermark.Add(scenario.Seconds(v.read.to - v.read.from))
	last.Follow(&first)
	return &last
}

// noteOverstay adds the part of a version's read that none of some episodes excuses. A verdict is listed once.
func (t *tracker) noteOverstay(list []Overstay, v *version, episodes []*episode) []Overstay {
	var excused []span
	for _, ep := range episodes {
		if ep.mayCause(v.Symptom, span{ep.AtS, v.read.to}) {
			excused = append(excused, span{ep.AtS, t.nextRead(ep.end() + graceS)})
		}
	}
	from, found := firstOutside([]span{v.read}, excused)
	if !found {
		return list
	}
	if len(list) == 0 || list[len(list)-1].ID != v.ID {
		list = append(list, Overstay{ID: v.ID, FromS: from})
	}
	last := &list[len(list)-1]
	last.ToS, last.Said = v.read.to, strings.TrimSpace(fmt.Sprint(v.State, " ", v.ReasonCode))
	return list
}
