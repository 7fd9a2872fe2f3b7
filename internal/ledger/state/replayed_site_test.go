package state

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// A link in transit is seen from one site, and then from two. Version 3 had a change for each, which other nodes hold in their checkpoints.
func TestReplayedAnswersOfVersion3KeepTheirHistory(t *testing.T) {
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.2")}
	flows := []verdict.FlowEvidence{{Site: "ams", Path: []netip.Addr{netip.MustParseAddr("198.18.0.254"), link.Near, link.Far}}}
	for version, want := range map[byte][]string{version3: {"ams", ""}, entryVersion: {""}} {
		var s State
		s.Version = version
		for _, sites := range [][]string{{"ams"}, {"ams", "fra"}} {
			s.Committed.Verdicts = s.follow([]verdict.Verdict{{
				ID: "v-1", State: verdict.Named, Evidence: &verdict.Evidence{Sites: sites, Flows: flows},
				Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}},
			}})
		}
		var got []string
		for _, change := range s.Changes {
			got = append(got, change.Site)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the changes of version %d have the sites %q, want %q", version, got, want)
		}
	}
}
