package report

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestOnlyHealthyPathsAreCalledSo(t *testing.T) {
	now := clock.FromSeconds(1.8e9)
	for health, want := range map[api.Health]string{
		api.Healthy: "Healthy. ", api.Unknown: "Unknown: there has been no evidence since", api.Faulty: "1 open incident lies", api.Unconfirmed: "Not confirmed: nothing shows that v-1",
		api.AtRisk: "replies may cross v-7", api.Lossy: "1 incident has just ended", api.Partial: "no fresh evidence from ams, or for 2 listed prefixes", "": "Unknown",
	} {
		text := Health(&api.Paths{Stamp: api.Stamp{Watermark: now, EvidenceThrough: now}, Standing: api.Standing{
			Health: health, Sent: 100, Lost: 20, SilentSince: now.Add(-11 * time.Second), Incidents: []verdict.Verdict{{ID: "v-1"}},
			RepliesMayCross: []string{"v-7"}, SitesUnseen: []string{"ams"}, PrefixesUnseen: 2,
		}})
		if expectLines(t, text, want, "20 of 100"); strings.Contains(text, "Healthy") != (health == api.Healthy) {
			t.Errorf("%s reads %q", health, text)
		}
	}
}

func TestOnlyAHealthyAnswerIsAnAllClear(t *testing.T) {
	for _, health := range []api.Health{api.Healthy, api.Unknown, api.Faulty, api.Unconfirmed, api.AtRisk, api.Lossy, api.Partial, ""} {
		if text := Answer(api.Answer{Health: health}); strings.Contains(text, "No open faults") != (health == api.Healthy) {
			t.Errorf("%s reads %q", health, text)
		}
	}
	blind := api.Answer{Answer: verdict.Answer{SitesBehind: []string{"ams", "fra"}}, SitesQuiet: []string{"lon"}, SitesBlind: []api.BlindSite{{Site: "ams", Why: "it stalls"}}}
	expectLines(t, Answer(blind), "Nothing recent from: fra, lon.", "The agents at ams cannot measure: it stalls.")
}

func TestATicketAgreesWithItself(t *testing.T) {
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.2")}
	found := api.Found{Dropped: true, Verdict: verdict.Verdict{
		State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}, Impact: &verdict.Impact{Sites: 5, Prefixes: 8},
		Evidence: &verdict.Evidence{Sites: []string{"ams"}, PrefixCount: 3, Flows: []verdict.FlowEvidence{{Path: []netip.Addr{link.Near, link.Far}}}},
	}}
	text := Ticket(&found, ForOperator)
	expectLines(t, text, "No longer followed", "from 5 sites to 8 prefixes", "Seen from: 5 of our sites, among them ams", "Toward: 8 prefixes")
	if strings.Contains(text, "Flows that go round it") {
		t.Error(text)
	}
}

func TestAPathWithNoTimedProbesShowsNoRoundTrip(t *testing.T) {
	for rtt, want := range map[float64]string{0: "round trip not measured", 9: "9.0 ms"} {
		if text := Paths(api.Query{}, &api.Paths{Flows: []api.MapFlow{{Reached: true, RTTMs: rtt}}}); !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
