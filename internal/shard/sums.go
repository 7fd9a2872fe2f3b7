package shard

import (
	"math"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// Results that find no room to wait for their flow's definition are added up, for the links' totals.
// That takes room for each flow, whatever its rate.
const (
	maxSums = 1 << 18
	// sumSpan bounds the time that one sum covers, since it is unplaced if its flow moved in that time.
	sumSpan = clock.Time(16 * time.Second)
	// sumsPerSecond bounds those that are checked for a definition. No verdict waits for them.
	sumsPerSecond = 1 << 14
)

type sumKey struct {
	agent            topo.AgentID
	ref              evidence.Ref
	incarnation      uint64
	span             clock.Time
	oneWay, unproved bool
}

func (o *Orphan) sumKey() sumKey {
	return sumKey{o.Agent, o.Probes.Flow, o.Incarnation, o.Probes.Time / sumSpan, o.Probes.OneWay, o.Unproved}
}

// sum takes a result that has no room to wait whole.
func (s *Shard) sum(r *Orphan) {
	p := &r.Probes
	if p.TTL != 0 {
		return // No total counts these.
	}
	if s.summed == nil {
		s.summed = make(map[sumKey]int, len(s.Sums))
		for i := range s.Sums {
			s.summed[s.Sums[i].sumKey()] = i
		}
	}
	empty := *r
	empty.Probes = evidence.Probes{Flow: p.Flow, Time: p.Time, OneWay: p.OneWay}
	i, found := s.summed[empty.sumKey()]
	if !found || s.Sums[i].Probes.Sent > math.MaxUint32-p.Sent {
		if i = len(s.Sums); i == maxSums {
			s.giveUp(r)
			return
		}
		s.Sums, s.summed[empty.sumKey()] = append(s.Sums, empty), i
	}
	o, replies := &s.Sums[i], min(uint32(len(p.RTTs)), p.Sent)
	first := min(o.Probes.Time.Add(-o.Span), p.Time)
	o.Probes.Time = max(o.Probes.Time, p.Time)
	o.Span, o.Doubt = o.Probes.Time.Sub(first), max(o.Doubt, r.Doubt)
	o.Probes.Sent += p.Sent
	o.Probes.Arrived += max(replies, min(p.Arrived, p.Sent))
	o.Replies += replies
}

// sumsAreDue reports whether the cut at some time checks the sums: each does, unless they are many.
func (s *Shard) sumsAreDue(now clock.Time) bool {
	every := clock.Time(len(s.Sums)/sumsPerSecond) * clock.Time(time.Second)
	return len(s.Sums) <= sumsPerSecond || now/every != s.tally.Now/every
}

// settleSums is settleOrphans for the sums.
func (s *Shard) settleSums(now clock.Time) (overdue []start) {
	s.summed = nil
	sums := len(s.Sums)
	queue := func(id topo.FlowID, o *Orphan) { s.tally.AddSum(o.Agent, id, &o.Probes, o.Replies, o.Span) }
	stays := func(i int, o *Orphan) bool {
		if sums-i > maxLateSums {
			s.giveUp(o)
		}
		return sums-i <= maxLateSums
	}
	return s.settle(&s.Sums, now, queue, stays)
}

// giveUp counts a result whose flow was never defined as unplaced. Of the shards that were all given it, only its site's does.
func (s *Shard) giveUp(o *Orphan) {
	if site := s.topo.Agents[o.Agent].Site; o.Probes.TTL == 0 && (!o.Everywhere || site != 0 && s.owns(s.topo.Sites[site].Name)) {
		s.tally.Unplace(o.Probes.Sent)
	}
}
