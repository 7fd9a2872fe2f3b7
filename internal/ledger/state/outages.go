package state

import (
	"time"

	"hopscope/internal/model/verdict"
)

const (
	// A watermark that falls outageAfter behind the cuts marks an outage, in which agents may have spooled.
	outageAfter = 20 * time.Second
	// maxOutages take over 20 minutes, which is longer than anything waits for one.
	maxOutages = 64
)

// noteOutage comes just before the watermark moves.
func (s *State) noteOutage() {
	stood := s.Committed.Time
	known := len(s.Outages) > 0 && stood < s.Outages[len(s.Outages)-1].To
	if stood != 0 && s.LastCut.Sub(stood) > outageAfter && !known && !s.earlier() {
		s.Outages = appendBounded(s.Outages, verdict.Spell{From: stood, To: s.LastCut}, maxOutages)
	}
}

// RecentOutages returns the last times in which the watermark stood, oldest first.
func (s *State) RecentOutages() []verdict.Spell { return s.Outages }
