package server

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestADeadHostMakesNoAgentLossy(t *testing.T) {
	m := diamond(t)
	m.losing["fra"], m.losing["lon"] = true, true
	host := verdict.Verdict{ID: "v-1", State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeDestination, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.5.0/24")}}}
	eventually(t, "only the agent whose hosts have no verdict to be lossy", func() bool {
		agents := m.view(host).Agents(t.Context())
		return agents[1].State == api.AgentLossy && agents[2].State == api.AgentReporting
	})
}

func TestTheNetworkIsNotHealthyWhileAHostHasAnOpenVerdict(t *testing.T) {
	m := diamond(t)
	host := verdict.Verdict{ID: "v-1", State: verdict.Named, Severity: verdict.Info, Place: verdict.Place{Scope: verdict.ScopeDestination, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24")}}}
	cleared := host
	cleared.State = verdict.Cleared
	eventually(t, "the network to be partial, and healthy once that clears", func() bool {
		return m.view(cleared).Network().Health == api.Healthy && m.view(host).Network().OnlyHostsFail()
	})
}
