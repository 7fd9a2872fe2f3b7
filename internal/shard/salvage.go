package shard

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/planner/chart"
)

// A shard that crashes more than mostSalvages times within salvageSpan may hold the cause in what it keeps.
const mostSalvages, salvageSpan = 8, 5 * time.Minute

// Salvage returns a shard with the map and the counts of one that has panicked, which must not be used again.
// It lacks the evidence that was being handled, and all that can be learnt again. Its reports count only after Resume.
func (s *Shard) Salvage() (*Shard, error) {
	now := s.tally.Now
	s.Salvaged = append(slices.DeleteFunc(slices.Clone(s.Salvaged), func(at clock.Time) bool { return now.Sub(at) > salvageSpan }), now)
	if len(s.Salvaged) > mostSalvages {
		return nil, errors.New("it keeps crashing")
	}
	s.tally.Abandon()
	s.desk.Abandon()
	s.chart.State = chart.State{}
	// The indexes may be half changed, and a snapshot holds none.
	var file bytes.Buffer
	if err := s.Snapshot().Write(&file); err != nil {
		return nil, err
	}
	saved, err := Read(&file)
	if err != nil {
		return nil, err
	}
	kept := saved.Start(s.config, s.lists)
	kept.tryPlanner(kept.chart.Refresh)
	return kept, nil
}
