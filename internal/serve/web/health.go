package web

import (
	"cmp"
	"net/http"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/serve/server"
)

type health struct {
	api.Status
	api.Vantages
	// states counts the agents in each.
	states map[api.AgentState]int
	Listed listing[api.Agent]
}

// Count returns how many agents are in the state.
func (h health) Count(state api.AgentState) int { return h.states[state] }

// showHealth works on stale evidence, which is when it is needed.
func showHealth(p *page, r *http.Request, v *server.View) (err error) {
	data, agents := health{Status: v.Status(), states: map[api.AgentState]int{}}, v.Agents(r.Context())
	data.Vantages, _ = v.Vantages(r.Context())
	rank := func(a api.Agent) int {
		return slices.Index([]api.AgentState{api.AgentSilent, api.AgentBlind, api.AgentLossy, api.AgentReporting}, a.State)
	}
	slices.SortStableFunc(agents, func(a, b api.Agent) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Site, b.Site)) })
	for _, a := range agents {
		if !evidence.IsEgress(a.Name) {
			data.states[a.State]++
		}
	}
	data.Listed, err = list(r, agents, 100)
	p.Template, p.Data = "health", data
	return err
}
