package shard

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// While memory is short, the table of flows keeps the size that it had, and rows that fall free are used again.
// Beyond that is a reserve of one part in reserveParts, and leastReserve more.
const reserveParts, leastReserve = 8, 1024

// Ration says whether memory is short on any node that holds the shard.
func (s *Shard) Ration(short bool) {
	if !short {
		s.Rationed = 0
	} else if s.Rationed == 0 {
		s.Rationed = len(s.topo.Flows)
	}
	s.topo.Ration = s.Rationed
}

// makeRoom has a map that is nearly full forget early the flows that are retired, or that an agent had before it restarted.
func (s *Shard) makeRoom() {
	const freeParts, clearFor = 16, 30 * time.Second
	room := min(cmp.Or(s.Rationed, s.topo.MostFlows), s.topo.MostFlows)
	if s.topo.FlowCount() >= room-1-room/freeParts {
		s.ClearUntil = s.tally.Now.Add(clearFor)
	}
	s.tally.Disused = nil
	if s.tally.Now < s.ClearUntil {
		s.tally.Disused = s.disused
	}
}

func (s *Shard) disused(id topo.FlowID) bool {
	f := &s.topo.Flows[id]
	if f.Recorded || s.tally.Flows[id].Followed {
		return false
	}
	running := s.planner.Incarnation(s.topo.Agents[f.Agent].Name)
	return f.Retired || running != 0 && running != f.Incarnation
}

// rationFor opens half of the reserve to an agent with no more flows than the mean, and all to a flow that a verdict rests on.
// So an agent that floods the map shuts out only itself.
func (s *Shard) rationFor(agent topo.AgentID, flow evidence.Flow) int {
	reserve := s.Rationed/reserveParts + leastReserve
	held, agents := int(s.topo.AgentFlows(agent).GetCardinality()), len(s.topo.Agents)-1
	switch {
	case s.planner.Pinned(s.topo.Agents[agent].Name, flow):
		return s.Rationed + reserve
	case held*agents <= s.topo.FlowCount():
		return s.Rationed + reserve/2
	}
	return s.Rationed
}

// define puts a live batch's flows on the map, and returns the batch that is left to count.
func (s *Shard) define(agent topo.AgentID, b *evidence.Batch) *evidence.Batch {
	if s.Rationed == 0 {
		for i := range b.Flows {
			s.admit(agent, b.ID.Incarnation, &b.Flows[i])
		}
		return b
	}
	refused := map[evidence.Ref]bool{}
	for i := range b.Flows {
		def := &b.Flows[i]
		s.topo.Ration = s.rationFor(agent, def.Flow)
		if !s.admit(agent, b.ID.Incarnation, def) {
			refused[def.Ref] = true
		}
	}
	s.topo.Ration = s.Rationed
	if len(refused) > 0 {
		s.inHand.batch = s.without(b, refused)
	}
	return s.inHand.batch
}

// without gives up the evidence on refused flows. To await their definitions, it would take the memory that they were refused for.
func (s *Shard) without(b *evidence.Batch, refused map[evidence.Ref]bool) *evidence.Batch {
	rest := *b
	rest.Traces = slices.DeleteFunc(slices.Clone(b.Traces), func(t evidence.Trace) bool { return refused[t.Flow] })
	rest.Probes = nil
	for _, p := range b.Probes {
		if !refused[p.Flow] {
			rest.Probes = append(rest.Probes, p)
		} else if p.TTL == 0 {
			s.tally.Unplace(p.Sent)
		}
	}
	return &rest
}
