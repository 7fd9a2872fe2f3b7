package report

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestAProvidersTicketHoldsOnlyWhatConcernsIt(t *testing.T) {
	competitor, customer := netip.MustParseAddr("172.16.0.9"), netip.MustParsePrefix("203.0.113.0/24")
	round, lent := crossing, crossing
	round.Crosses, round.Path, lent.Agent = false, []netip.Addr{gateway, competitor}, "ams-1 via other-transit"
	v := verdict.Verdict{
		ID: "v-1", State: verdict.Named, Loss: 0.03, Impact: &verdict.Impact{TrafficShare: 0.42, Sites: 2, Prefixes: 1},
		Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: near, Far: far, HiddenHops: 1}}},
		Evidence: &verdict.Evidence{
			Sites: []string{"ams", "oslo"}, Prefixes: []netip.Prefix{customer}, Flows: []verdict.FlowEvidence{crossing, round}, Avoiding: verdict.Counts{Sent: 900},
			Rivals: []verdict.Rival{
				{Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: gateway, Far: competitor}}}},
				{Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: gateway, Far: near}}}},
				{
					Place:     verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{"oslo"}, Prefixes: []netip.Prefix{customer}},
					Direction: &verdict.Direction{Borrowed: [][2]verdict.FlowEvidence{{crossing, lent}}},
				},
			},
		},
	}
	found, month := &api.Found{Verdict: v, Affected: &api.Reach{}}, &api.Report{Incidents: []api.Incident{{Verdict: v}}}
	theirs, ours := Ticket(found, ForProvider)+Provider(month, ForProvider), Ticket(found, ForOperator)+Provider(month, ForOperator)
	for _, private := range []string{"42%", "TRAFFIC", "In all", "oslo", customer.String(), competitor.String(), "other-transit"} {
		if strings.Contains(theirs, private) || !strings.Contains(ours, private) {
			t.Errorf("%q is for the operator alone:\n%s\n%s", private, theirs, ours)
		}
	}
	expectLines(t, theirs, "10.0.0.3 <== named", "udp 192.0.2.1:40001", "Going round it: 0 of 900", "a fault on link 10.0.0.1 -> 10.0.0.2", "the same packets from another way out")
}

func TestAProvidersTicketIsDiscreetInEveryState(t *testing.T) {
	competitor, customer := netip.MustParseAddr("172.16.0.9"), netip.MustParsePrefix("203.0.113.0/24")
	link := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: near, Far: far}}}
	theirs := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: gateway, Far: competitor}}}
	ends := verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{"oslo"}, Prefixes: []netip.Prefix{customer}}
	elsewhere := crossing
	elsewhere.Site, elsewhere.Path = "oslo", []netip.Addr{gateway, competitor}
	note, last := &verdict.Closing{By: "night-shift", Note: "they never answer"}, &verdict.LastNamed{Place: link}
	for name, v := range map[string]verdict.Verdict{
		"a suspect":   {Candidates: []verdict.Place{link, theirs, ends}},
		"no suspect":  {Candidates: []verdict.Place{ends, theirs}},
		"a site":      {Candidates: []verdict.Place{{Sites: ends.Sites}}},
		"refuted":     {ReasonCode: verdict.Refuted, LastNamed: last, Candidates: []verdict.Place{theirs, ends}},
		"closed":      {ReasonCode: verdict.ClosedByHand, LastNamed: last, Closed: note},
		"never named": {ReasonCode: verdict.ClosedByHand, Candidates: []verdict.Place{link, ends}, Closed: note},
	} {
		v.ID, v.State, v.Evidence = "v-1", verdict.Undetermined, &verdict.Evidence{Flows: []verdict.FlowEvidence{crossing, elsewhere}}
		ticket := Ticket(&api.Found{Verdict: v}, ForProvider)
		for _, private := range []string{"oslo", customer.String(), competitor.String(), note.By, note.Note} {
			if strings.Contains(ticket, private) {
				t.Errorf("%s: %q is for the operator alone:\n%s", name, private, ticket)
			}
		}
		if suspected := v.LastNamed != nil || v.Candidates[0].Links != nil; suspected != strings.Contains(ticket, far.String()) {
			t.Errorf("%s: the provider's own link is wrong in:\n%s", name, ticket)
		}
	}
}

func TestATicketGivesTheAddressesOnTheLinkItself(t *testing.T) {
	for ends, want := range map[[2]string]string{
		{"10.0.0.9", "10.0.1.4"}:       "near end is 10.0.1.5 if it is a /31.",
		{"10.0.0.9", "10.0.1.5"}:       "near end is 10.0.1.4 if it is a /31, or 10.0.1.6 if a /30.",
		{"2001:db8::9", "2001:db8::3"}: "near end is 2001:db8::2 if it is a /127.",
		{"10.0.1.6", "10.0.1.5"}:       "Link: 10.0.1.6 -> 10.0.1.5 Since",
	} {
		link := verdict.Link{Near: netip.MustParseAddr(ends[0]), Far: netip.MustParseAddr(ends[1])}
		v := verdict.Verdict{State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}}
		expectLines(t, Ticket(&api.Found{Verdict: v}, ForProvider), want)
	}
}
