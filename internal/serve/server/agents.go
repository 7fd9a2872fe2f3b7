package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// agentLossPatience is short, since agents are listed most urgently when inference is in trouble.
const agentLossPatience = 500 * time.Millisecond

func (n *Node) getAgents(r *http.Request, v *View) (any, error) {
	q, err := parseFilter(r, "site")
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(v.Agents(r.Context()), func(a api.Agent) bool { return q.Site != "" && a.Site != q.Site }), nil
}

// Agents describes every agent that has reported, as far as this node knows. It has neither their loss nor their state.
func (n *Node) Agents() (list []api.Agent) {
	n.inspect(func(s *state.State) { list = s.AgentList() })
	return list
}

// Roster is the node's list of agents, which asks no shard.
func (v *View) Roster() []api.Agent { return v.node.Agents() }

// Agents adds each agent's state, and its loss if the shards give that in time.
func (v *View) Agents(ctx context.Context) []api.Agent {
	var loss map[string]float64
	if v.Fresh() == nil {
		ctx, cancel := context.WithTimeout(ctx, agentLossPatience)
		defer cancel()
		loss, _, _ = glance(ctx, v, "agents", v.agentLoss) // Without it, no agent has a Loss.
	}
	return v.agentsWith(loss)
}

func (v *View) agentLoss(e engine.Lookup) map[string]float64 { return e.AgentLoss(v.Verdicts) }

func (v *View) agentsWith(loss map[string]float64) []api.Agent {
	agents := v.Roster()
	for i := range agents {
		if share, measured := loss[agents[i].Name]; measured {
			agents[i].Loss = &share
		}
		agents[i].State = agents[i].StateAt(v.Now)
	}
	return agents
}
