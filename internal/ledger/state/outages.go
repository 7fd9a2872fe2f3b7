package state

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// A watermark that falls outageAfter behind the cuts marks an outage, in which agents may have spooled.
	outageAfter = 20 * time.Second
	// maxOutages take over 20 minutes, which is longer than anything waits for one.
	maxOutages = 64
)

// noteOutage comes just before the watermark moves to a cut. A leap in the evidence ends a time in which most sites were cut off.
func (s *State) noteOutage(next *Cut) {
	stood := s.Committed.Time
	if before := s.Committed.EvidenceThrough(); before != 0 && next.EvidenceThrough().Sub(before) > outageAfter {
		stood = min(stood, before)
	}
	if stood == 0 || s.LastCut.Sub(stood) <= outageAfter || s.beforeVersion5() {
		return
	}
	// What is left of one that is known is no new one, unless that is long too.
	if n := len(s.Outages); n == 0 || s.LastCut.Sub(s.Outages[n-1].To) > outageAfter {
		s.Outages = appendBounded(s.Outages, verdict.Spell{From: stood, To: s.LastCut}, maxOutages)
	}
}

// CutOff is EvidenceThrough while that is far enough behind to mark an outage, and otherwise 0. Outages has it only once it is over.
func (c *Cut) CutOff() clock.Time {
	if through := c.EvidenceThrough(); c.Time.Sub(through) > outageAfter {
		return through
	}
	return 0
}

// RecentOutages returns the last times in which the watermark or the evidence stood, oldest first.
func (s *State) RecentOutages() []verdict.Spell { return s.Outages }
