package shard

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/planner/chart"
)

// A shard that crashes more than mostSalvages times within salvageSpan may hold the cause in what it keeps.
const mostSalvages, salvageSpan = 8, 5 * time.Minute

// Salvage returns a shard with the map and the counts of one that has panicked, which must not be used again.
// The probes that were being handled are unplaced, and it lacks all that can be learnt again. Its reports count only after Resume.
func (s *Shard) Salvage() (*Shard, error) {
	now := s.tally.Now
	s.Salvaged = append(slices.DeleteFunc(slices.Clone(s.Salvaged), func(at clock.Time) bool { return now.Sub(at) > salvageSpan }), now)
	if len(s.Salvaged) > mostSalvages {
		return nil, errors.New("it keeps crashing")
	}
	s.dropInHand()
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

// inHand is the evidence that a panic would drop: a batch from its first result that is not taken, and results that are being settled.
type inHand struct {
	batch   *evidence.Batch
	taken   int
	orphans [2][]Orphan
}

func (s *Shard) dropInHand() {
	for _, o := range slices.Concat(s.inHand.orphans[:]...) {
		if o.Probes.TTL == 0 {
			s.tally.Unplace(o.Probes.Sent)
		}
	}
	b := s.inHand.batch
	if b == nil {
		return
	}
	elsewhere := map[evidence.Ref]bool{}
	for _, def := range b.Flows {
		elsewhere[def.Ref] = b.Recorded && !s.owns(def.Site)
	}
	for _, p := range b.Probes[s.inHand.taken:] {
		if p.TTL == 0 && !elsewhere[p.Flow] {
			s.tally.Unplace(p.Sent)
		}
	}
	if who := (start{b.ID.Agent, b.ID.Incarnation}); len(b.Traces) > 0 && s.Shelf.Starts[who].Last != 0 {
		s.doubtPaths(who)
	}
}
