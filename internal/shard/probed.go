package shard

import (
	"iter"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// recentEnough ends the search for a newer probe.
const recentEnough = 5 * time.Second

func (s *Shard) newestThrough(witnesses iter.Seq[topo.FlowID], live bool) clock.Time {
	var newest tally.Second
	for id := range witnesses {
		if live && s.topo.Flows[id].Recorded {
			continue
		}
		if newest = s.lastThrough(id, newest); s.tally.Now.Sub(newest.Time()) < recentEnough {
			break
		}
	}
	return newest.Time()
}

// lastThrough returns when one of the flow's probes last reached its end, if that is later than known.
// A probe that was lost may have died before any place on its path, and a loose one has no path.
func (s *Shard) lastThrough(id topo.FlowID, known tally.Second) tally.Second {
	if int(id) >= len(s.tally.Flows) || s.topo.Flows[id].Loose {
		return known
	}
	f, line := &s.tally.Flows[id], s.tally.Timeline()
	for i := line.Len() - 1; i >= 0 && f.Newest > known && line.Start(i+1) > known; i-- {
		switch c := line.Cell(f, i); {
		case c.Sent == c.Lost-c.Back:
		case c.Lost == c.Back:
			return max(known, min(f.Newest, line.Start(i+1)-1))
		default:
			return max(known, line.Start(i))
		}
	}
	return known
}

// measurer returns the agent that measures a flow. A way back is measured by the agent that it leads to.
func (s *Shard) measurer(f *topo.Flow) topo.AgentID {
	if f.Mirror != 0 && (f.Guest || f.Reflects) {
		f = &s.topo.Flows[f.Mirror]
	}
	return f.Agent
}

// witness notes how far a flow vouches for the subject, and reports whether it has fresh replies. Where there are agents, a file cannot vouch.
func (r *reading) witness(id topo.FlowID) bool {
	f, probed, now := &r.topo.Flows[id], r.tally.Flows[id].Newest.Time(), r.tally.Now
	if f.Recorded && r.planner.Fleet > 0 || !r.tally.Usable(id) || now.Sub(probed) > api.WatchedFor {
		return false
	}
	agent, through := r.measurer(f), r.lastThrough(id, 0).Time()
	if r.Through = max(r.Through, through); r.blind[agent] {
		return false
	}
	// A flow's last result stands for the present only while its agent would have reported a newer one.
	heard := r.topo.Agents[agent].Newest
	if f.Retired {
		heard = min(heard, probed.Add(time.Second))
	}
	r.Heard = max(r.Heard, heard)
	return now.Sub(heard) <= api.SilentAfter && now.Sub(through) <= api.WatchedFor
}

// awaited reports whether a flow should have fresh replies: it was probed lately, or its agent is there and has never got through.
func (r *reading) awaited(id topo.FlowID) bool {
	f, counts, now := &r.topo.Flows[id], &r.tally.Flows[id], r.tally.Now
	if f.Recorded && r.planner.Fleet > 0 {
		return false
	}
	if !counts.Answered {
		return !f.Path.Reached && now.Sub(r.topo.Agents[f.Agent].Newest) <= api.WatchedFor || !r.tally.Usable(id) && now.Sub(counts.Newest.Time()) <= api.WatchedFor
	}
	return !f.Retired && now.Sub(counts.Newest.Time()) <= api.WatchedFor
}
