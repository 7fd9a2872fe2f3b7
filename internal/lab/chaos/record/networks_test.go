package record

import (
	"slices"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// A fault is named, and ends while reads are refused. Over a minute later its verdict has yet to see the repair, and keeps its provider.
func TestAVerdictMayKeepOnlyItsOwnNetworkOverAnOutage(t *testing.T) {
	sc := gen.Demo(1, 1000)
	link := sc.Links[0]
	for i := range sc.Routers {
		sc.Routers[i].ASN = 64500
	}
	sc.Events = []scenario.Event{{AtS: 1, UntilS: 10, Kind: scenario.LinkLoss, Link: link.ID, From: link.A, Loss: 0.03}}
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: link.AAddr, Far: link.BAddr}}}
	named := verdict.Verdict{ID: "v", State: verdict.Named, Symptom: verdict.Loss, Place: place, ASNs: []uint32{64500}}
	unseen := func(id string, asn uint32) verdict.Verdict {
		return verdict.Verdict{ID: id, State: verdict.Undetermined, Symptom: verdict.Loss, LastNamed: &verdict.LastNamed{Place: place}, ASNs: []uint32{asn}}
	}
	for name, c := range map[string]struct {
		then  verdict.Verdict
		wrong bool
	}{"its own": {unseen("v", 64500), false}, "another's": {unseen("v", 64501), true}, "under a new id": {unseen("w", 64500), true}, "still named": {named, true}} {
		r := sound()
		for second := 5; second < seconds; second++ {
			if r.verdicts(second).Verdicts = []verdict.Verdict{c.then}; second < 20 {
				r.verdicts(second).Verdicts = []verdict.Verdict{named}
			}
		}
		r.refuse(20, 80, api.Stale)
		if got := slices.ContainsFunc(r.Check(sc).Findings, func(f Finding) bool { return f.Promise == NoFalseBlame }); got != c.wrong {
			t.Errorf("%s: false blame is %v", name, got)
		}
	}
}
