package shard

import (
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// agentFlows is about how many flows of each agent are read, which bounds the time that inference waits.
const agentFlows = 64

// agentLoss measures each agent's flows over the last half minute. Each flow counts alike, since suspicion sends more probes down the worst.
// It leaves out the flows to the given hosts, whose loss says nothing of the agent.
func (s *Shard) agentLoss(hosts []verdict.Place) (all []api.AgentLoss) {
	line, index := s.tally.Timeline(), s.indexPlaces(hosts)
	for agent := topo.AgentID(1); int(agent) < len(s.topo.Agents); agent++ {
		flows := s.topo.AgentFlows(agent)
		if flows == nil {
			continue
		}
		sum, stride, skipped := api.AgentLoss{Agent: s.topo.Agents[agent].Name}, int(flows.GetCardinality())/agentFlows+1, 0
		for id := range flowsIn(flows) {
			f, counts := &s.topo.Flows[id], &s.tally.Flows[id]
			if skipped++; skipped < stride || f.Guest || f.Reflects || f.Recorded || !counts.Answered {
				continue
			}
			failing := false
			if index.visit(f, func(int) { failing = true }); failing {
				continue
			}
			var sent, lost float64
			for bin := line.Bin(line.Now - uplinkSeconds); bin < line.Len(); bin++ {
				c := line.Cell(counts, bin)
				sent, lost = sent+float64(c.Sent), lost+float64(c.Lost)
			}
			if sent > 0 {
				sum.Flows, sum.Loss, skipped = sum.Flows+1, sum.Loss+lost/sent, 0
			}
		}
		if sum.Flows > 0 {
			all = append(all, sum)
		}
	}
	return all
}
