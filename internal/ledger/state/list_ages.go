package state

import (
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// ListAge says how long ago a list was last set, whether or not that changed it.
type ListAge struct {
	Name api.Setting
	// Limit is 0 for a list that may grow old.
	Age, Limit time.Duration
}

// Overdue reports whether whatever keeps the list has stopped.
func (a ListAge) Overdue() bool { return a.Limit > 0 && a.Age > a.Limit }

// ListAges leaves out a list whose date an earlier release did not keep.
func (s *State) ListAges(now clock.Time) (ages []ListAge) {
	for _, name := range s.Lists() {
		if set := s.OverwrittenAt(ListSubject(name)); set != 0 {
			ages = append(ages, ListAge{name, max(now.Sub(set), 0), s.MaxAges[name]})
		}
	}
	return ages
}
