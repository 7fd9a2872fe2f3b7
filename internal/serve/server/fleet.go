package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
)

// These bound the series. Further agents are only counted, and further versions are counted as "other".
const maxMeteredAgents, maxMeteredVersions = 10_000, 100

var (
	agentCounts = prometheus.NewDesc("hopscope_agents", "Agents that are not retired.", []string{"state", "version"}, nil)
	agentInfo   = prometheus.NewDesc("hopscope_agent_info", "1 for each agent that is not retired.", []string{"agent", "site", "state", "version"}, nil)
)

// fleetMetrics gives each agent's version and state.
type fleetMetrics struct {
	node *Node
	loss scraped[map[string]float64]
}

func (*fleetMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- agentCounts
	out <- agentInfo
}

func (m *fleetMetrics) Collect(out chan<- prometheus.Metric) {
	v := &View{node: m.node}
	v.Now, _ = m.node.clocks.now()
	var current bool
	m.node.inspect(func(s *state.State) { v.Record, current = s.Record(), v.Now.Sub(s.Time()) < 2*state.SlowCutInterval })
	if !current {
		return // To a node that is cut off, every agent seems silent.
	}
	var loss map[string]float64
	if v.Fresh() == nil {
		loss = m.loss.recent(v, v.agentLoss)
	}
	counts, listed := map[[2]string]float64{}, map[string]bool{}
	for _, a := range v.agentsWith(loss) {
		if evidence.IsEgress(a.Name) {
			continue
		}
		name, labels := strings.ToValidUTF8(a.Name, "?"), [2]string{string(a.State), cmp.Or(a.Version, "unknown")}
		if !listed[name] && len(listed) < maxMeteredAgents {
			listed[name] = true
			out <- prometheus.MustNewConstMetric(agentInfo, prometheus.GaugeValue, 1, name, strings.ToValidUTF8(a.Site, "?"), labels[0], labels[1])
		}
		if counts[labels] == 0 && len(counts) >= maxMeteredVersions {
			labels[1] = "other"
		}
		counts[labels]++
	}
	for labels, count := range counts {
		out <- prometheus.MustNewConstMetric(agentCounts, prometheus.GaugeValue, count, labels[:]...)
	}
}

func (n *Node) retireAgent(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	name := r.PathValue("name")
	command, err := n.beginCommand(r, caller, state.AgentSubject(name))
	if err != nil {
		return err
	}
	return n.confirm(w, r, caller, n.saveAgentRetirement(r.Context(), named(command, r, nil), name))
}

func (n *Node) saveAgentRetirement(ctx context.Context, command state.Command, agent string) error {
	var change state.Change
	n.inspect(func(s *state.State) { change = s.AgentRetirement(agent) })
	return n.saveChange(ctx, command, change)
}
