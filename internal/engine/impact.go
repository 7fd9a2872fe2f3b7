package engine

import (
	"net/netip"
	"slices"
	"sync"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// agentPrefixes returns a test for the prefixes that flows get only because they lead to an agent.
func (h *Hub) agentPrefixes() func(netip.Prefix) bool {
	held := sync.OnceValue(func() map[netip.Prefix]bool {
		prefixes := map[netip.Prefix]bool{}
		for addr := range h.centre.AgentAddrs() {
			prefixes[h.lists.Around(addr)] = true
		}
		return prefixes
	})
	return func(p netip.Prefix) bool { return len(h.lists.Targets) > 0 && !h.lists.IsListed(p) && held()[p] }
}

// leaveOutAgents takes the other sites' agents out of the prefixes that a verdict hurts, unless it hurts only them or names them.
// It writes to nothing that the verdict shares with the solver.
func leaveOutAgents(v *verdict.Verdict, isAgents func(netip.Prefix) bool) {
	if v.Impact == nil || v.Evidence == nil || atHosts(v.Place) || !slices.ContainsFunc(v.Evidence.Prefixes, isAgents) {
		return
	}
	impact, evidence := *v.Impact, *v.Evidence
	if evidence.Prefixes = slices.DeleteFunc(slices.Clone(evidence.Prefixes), isAgents); len(evidence.Prefixes) == 0 {
		return
	}
	impact.Prefixes = max(impact.Prefixes-(len(v.Evidence.Prefixes)-len(evidence.Prefixes)), len(evidence.Prefixes))
	evidence.PrefixCount, v.Impact, v.Evidence = impact.Prefixes, &impact, &evidence
}

// boundByWeights keeps a verdict that names or suspects one host from claiming more traffic than its prefix has.
// The solver's figure may be from when the harm took in other hosts, and an outage is judged by the sum of these.
func boundByWeights(v *verdict.Verdict, lists *shard.Lists, hostsOnly bool) {
	impact, prefixes := *v.Impact, v.Evidence.Prefixes
	if len(prefixes) != 1 || impact.Prefixes > 1 || !hostsOnly && lists.Count(prefixes) > 1 {
		return
	}
	impact.TrafficShare = min(impact.TrafficShare, lists.Share(prefixes[0]))
	v.Impact = &impact
}
