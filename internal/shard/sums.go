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
	// sumSpan bounds the time that one sum covers, since all of it goes to one path.
	sumSpan = clock.Time(16 * time.Second)
)

type sumKey struct {
	agent       topo.AgentID
	ref         evidence.Ref
	incarnation uint64
	span        clock.Time
	oneWay      bool
}

func (o *Orphan) sumKey() sumKey {
	return sumKey{o.Agent, o.Probes.Flow, o.Incarnation, o.Probes.Time / sumSpan, o.Probes.OneWay}
}

// sum takes a result that arrived at some cut, or 0 for the next.
func (s *Shard) sum(agent topo.AgentID, incarnation uint64, p *evidence.Probes, at, arrived clock.Time) {
	if p.TTL != 0 {
		return // No total counts these.
	}
	if s.summed == nil {
		s.summed = make(map[sumKey]int, len(s.Sums))
		for i := range s.Sums {
			s.summed[s.Sums[i].sumKey()] = i
		}
	}
	empty := Orphan{Agent: agent, Incarnation: incarnation, Arrived: arrived, Probes: evidence.Probes{Flow: p.Flow, Time: at, OneWay: p.OneWay}}
	i, found := s.summed[empty.sumKey()]
	if !found || s.Sums[i].Probes.Sent > math.MaxUint32-p.Sent {
		if i = len(s.Sums); i == maxSums {
			return
		}
		s.Sums, s.summed[empty.sumKey()] = append(s.Sums, empty), i
	}
	o, replies := &s.Sums[i], min(uint32(len(p.RTTs)), p.Sent)
	o.Probes.Sent += p.Sent
	o.Probes.Arrived += max(replies, min(p.Arrived, p.Sent))
	o.Replies += replies
}
