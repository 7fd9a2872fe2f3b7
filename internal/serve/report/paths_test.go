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

func TestPathsOfSilentSitesAreNotHealthy(t *testing.T) {
	now := clock.FromSeconds(1.8e9)
	p := &api.Paths{Stamp: api.Stamp{Watermark: now, EvidenceThrough: now}, Sent: 1000}
	for silence, want := range map[time.Duration]string{6 * time.Second: "Healthy", 11 * time.Second: "Unknown"} {
		if p.SilentSince = now.Add(-silence); !strings.HasPrefix(Health(p), want) || Healthy(p) != (want == "Healthy") {
			t.Errorf("after %v: %s", silence, Health(p))
		}
	}
}

func TestATicketAgreesWithItself(t *testing.T) {
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.2")}
	found := api.Found{Dropped: true, Verdict: verdict.Verdict{
		State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}, Impact: &verdict.Impact{Sites: 5, Prefixes: 8},
		Evidence: &verdict.Evidence{Sites: []string{"ams"}, PrefixCount: 3, Flows: []verdict.FlowEvidence{{Path: []netip.Addr{link.Near, link.Far}}}},
	}}
	text := Ticket(&found)
	expectLines(t, text, "No longer followed", "from 5 sites to 8 prefixes", "Seen from: 5 of our sites, among them ams", "Toward: 8 prefixes")
	if strings.Contains(text, "Flows that go round it") {
		t.Error(text)
	}
}

func TestAPathWithNoTimedProbesShowsNoRoundTrip(t *testing.T) {
	for rtt, want := range map[float64]string{0: "round trip not measured", 9: "9.0 ms"} {
		if text := Paths(&api.Paths{Flows: []api.MapFlow{{Reached: true, RTTMs: rtt}}}); !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestPathsWhoseRepliesMayCrossAFaultAreNotHealthy(t *testing.T) {
	p := &api.Paths{Sent: 1000, RepliesMayCross: []string{"v-7"}}
	if Healthy(p) || !strings.Contains(Health(p), "replies may cross v-7") {
		t.Error(Health(p))
	}
}
