package report

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

var (
	gateway, near, far = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")

	crossing = verdict.FlowEvidence{
		Site: "ams", Proto: "udp", Src: netip.MustParseAddrPort("192.0.2.1:40001"), Dst: netip.MustParseAddrPort("198.51.100.1:33434"),
		Crosses: true, Path: []netip.Addr{gateway, near, {}, far}, Sent: 200, Bad: 6,
	}
)

func expectLines(t *testing.T, text string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), line) {
			t.Errorf("%q is not in:\n%s", line, text)
		}
	}
}

func TestExplain(t *testing.T) {
	v := verdict.Verdict{
		ID: "v-1", State: verdict.Named, Symptom: verdict.Loss, Loss: 0.03, Since: clock.FromSeconds(1799150400),
		Place: verdict.Place{Scope: verdict.ScopeSegment, Links: []verdict.Link{{Near: near, Far: far, HiddenHops: 1}}},
		ASNs:  []uint32{1, 2}, Networks: []string{"One", "Two"},
		Evidence: &verdict.Evidence{
			Crossing: verdict.Counts{Flows: 9, Sent: 1000, Bad: 30}, Low: 0.02, High: 0.04, Flows: []verdict.FlowEvidence{crossing},
			Series: []verdict.Sample{{Sent: 10, Lost: 1}}, Rivals: []verdict.Rival{{
				What: "the way back", Why: "one-way counts", Direction: &verdict.Direction{Pairs: [][2]verdict.FlowEvidence{{crossing, crossing}}},
			}},
		},
	}
	expectLines(t, Explain(&v), "Subject: 3.0% loss in the segment 10.0.0.2 -> (silent hop) -> 10.0.0.3", "For: One (AS1) and Two (AS2)",
		"Since: 2027-01-05 12:00:00 UTC", "2.0% to 4.0%", "30 of 1000 (3.0%) lost", "udp 192.0.2.1:40001 -> 198.51.100.1:33434",
		"1 10.0.0.1 2 10.0.0.2 <== named 3 * <== named 4 10.0.0.3 <== named", "1 of 10 (10.0%) lost", "the way back: one-way counts across it: udp", "beside it: udp")

	v.Networks = []string{"Two"}
	expectLines(t, Explain(&v), "For: AS1 and AS2 Link")
	v.Networks, v.Owners = []string{"One"}, []verdict.Owner{{ASN: 1, Name: "One"}, {ASN: 2}}
	v.Doubts = []verdict.Doubt{{Router: far, Owner: v.Owners[0]}}
	expectLines(t, Explain(&v), "For: One (AS1) and AS2 Note", "router 10.0.0.3 may belong to One (AS1)")
	v.Doubts[0].Owner = verdict.Owner{}
	expectLines(t, Explain(&v), "router 10.0.0.3 may belong to a neighbouring network")

	over := v
	over.State, over.Ended, over.Measured, over.Watermark = verdict.Cleared, v.Since.Add(80*time.Second), v.Since.Add(85*time.Second), v.Since.Add(time.Hour)
	over.Since, over.Recurrences = v.Since.Add(time.Minute), 1
	over.Spells = []verdict.Spell{{From: v.Since, To: v.Since.Add(20 * time.Second)}, {From: over.Since, To: over.Ended}}
	expectLines(t, Explain(&over), "Since: 2027-01-05 12:00:00 UTC", "Ended: 2027-01-05 12:01:20 UTC, after 80 s", "Recurred: 1 time",
		"Spell: 2027-01-05 12:01:00 UTC, for 20 s", "Evidence to: 2027-01-05 12:01:25 UTC")

	v.State, v.Candidates, v.Place = verdict.Undetermined, []verdict.Place{v.Place}, verdict.Place{}
	text := Explain(&v)
	if expectLines(t, text, "Do not send this as blame", "Suspected: in the segment", "Next: Check the suspected link"); strings.Contains(text, "<==") || strings.Contains(text, "For:") {
		t.Errorf("an undetermined verdict blames:\n%s", text)
	}
}

func TestPathsJoinsFlowsOnOnePath(t *testing.T) {
	flow := api.MapFlow{FlowEvidence: crossing, Prefix: netip.MustParsePrefix("198.51.100.0/24"), Reached: true, RTTMs: 9}
	expectLines(t, Paths(api.Query{}, &api.Paths{
		Page: api.Page{Total: 7}, Flows: []api.MapFlow{flow, flow}, Hops: map[netip.Addr]api.Hop{far: {ASN: 2, RepliesPerS: 100}},
	}), "2 of 7 flows", "Flows: 2,", "3 * silent", "4 10.0.0.3 AS2; limits its replies (100 a second", "5 198.51.100.1 9.0 ms", "12 of 400 (3.0%)")
}

func TestATicketDoesNotContradictItself(t *testing.T) {
	named := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: near, Far: far, HiddenHops: 1}}}
	rival := verdict.Rival{Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: gateway, Far: near}}}}
	beside := crossing
	beside.Site, beside.Path, beside.Bad = "elsewhere", []netip.Addr{gateway, near, netip.MustParseAddr("10.0.0.9")}, 100
	text := Explain(&verdict.Verdict{State: verdict.Named, Place: named, Evidence: &verdict.Evidence{
		Flows: []verdict.FlowEvidence{beside, crossing}, Rivals: []verdict.Rival{{Place: named}, rival, rival},
	}})
	if strings.Count(text, "- a fault on") != 1 || strings.Contains(text, "elsewhere") {
		t.Errorf("want one rival, and only the flow that crosses the link:\n%s", text)
	}
	expectLines(t, text, "- a fault on link 10.0.0.1 -> 10.0.0.2", "from ams")
}

func TestATicketSaysWhichPacketsSuffer(t *testing.T) {
	expectLines(t, Explain(&verdict.Verdict{State: verdict.Named, Loss: 1, Only: evidence.Large}), "100.0% loss (full-sized packets only)", "Only: full-sized packets suffer")
}

func TestADrainedLinkKeepsItsPlaceAndItsProvider(t *testing.T) {
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: near, Far: far, HiddenHops: 1}}}
	v := verdict.Verdict{
		ID: "v-1", State: verdict.Undetermined, Loss: 0.05, Unconfirmed: true, Candidates: []verdict.Place{place},
		LastNamed: &verdict.LastNamed{Place: place, ASNs: []uint32{7}, At: clock.FromSeconds(1799150400)}, Evidence: &verdict.Evidence{Flows: []verdict.FlowEvidence{crossing}},
	}
	v.Explain(verdict.Drained)
	v.Reason = "in any words"
	expectLines(t, Explain(&v), "Subject: Repair not confirmed: 5.0% loss on link 10.0.0.2", "For: AS7", "Link: 10.0.0.2", "until 2027-01-05 12:00:00 UTC",
		"(undetermined, unconfirmed)", "hopscope close v-1", "10.0.0.3 <== named")
	expectLines(t, Verdict(&v), "v-1 undetermined, unconfirmed: 5.0% loss, last named on link 10.0.0.2", "; AS7; in any words")

	refuted := v
	refuted.Explain(verdict.Refuted)
	if text := Explain(&refuted); strings.Contains(text, "For:") || strings.Contains(text, "<==") {
		t.Errorf("a name that was refuted still blames:\n%s", text)
	}
	v.Close(verdict.ClosedByHand, verdict.Closing{At: v.LastNamed.At.Add(time.Hour), By: "noc", Note: "card swapped"})
	expectLines(t, Explain(&v), "Subject: Closed: 5.0% loss on link", "no repair was seen", "(noc: card swapped)", "Closed: 2027-01-05 13:00:00 UTC")
	v.MergedInto = "v-9"
	expectLines(t, Verdict(&v), "v-1 closed:", "part of the fault of v-9")
}
