package state

import (
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// closingStep is too short to claim any more evidence, and long enough for the times that clients keep.
const closingStep = time.Microsecond

// closeByHand ends an open verdict at an operator's word, and reports whether there was one with that id.
// Reads show it at once. The solver learns of it with the next cut.
func (s *State) closeByHand(id, by, note string) bool {
	i := slices.IndexFunc(s.Committed.Verdicts, func(v verdict.Verdict) bool { return v.ID == id && v.Open() })
	if i < 0 {
		return false
	}
	verdicts := slices.Clone(s.Committed.Verdicts)
	if !s.beforeVersion5() {
		// The last watermark has been served, and whoever follows changes asks only for what comes after it.
		s.Committed.Time = s.Committed.Time.Add(closingStep)
		for j := range verdicts {
			verdicts[j].Watermark = s.Committed.Time
		}
	}
	record := verdicts[i].Record
	verdicts[i].Close(verdict.ClosedByHand, verdict.Closing{At: s.LastCut, By: by, Note: note})
	if !s.beforeVersion7() {
		verdicts[i].Record = record // The solver may be lost before it hears, and the next needs the witnesses for a successor.
	}
	s.Committed.Verdicts = s.follow(verdicts)
	return true
}

// closedByHand returns the verdicts that an operator has closed, for as long as they are listed.
func (s *State) closedByHand() (closed []verdict.Verdict) {
	for _, v := range s.Committed.Verdicts {
		if v.ReasonCode == verdict.ClosedByHand {
			closed = append(closed, verdict.Verdict{ID: v.ID, Closed: v.Closed})
		}
	}
	return closed
}
