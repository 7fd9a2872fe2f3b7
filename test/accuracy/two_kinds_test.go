//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func TestFaultsOfTwoKindsIntoOneRouterEachHaveAVerdict(t *testing.T) {
	t.Parallel()
	const af21 = 18
	kinds := map[string]evidence.Kind{atN0: evidence.OfDSCP(af21), atN1: evidence.Datagrams}
	for _, e := range []ending{{}, {oneAddress: "z"}, {oneAddress: "z", later: 100}, {oneAddress: "z", later: 103}} {
		t.Run(fmt.Sprint("one address ", e.oneAddress != "", ", day ", e.later), func(t *testing.T) {
			t.Parallel()
			marked, udp := lossy(40, 0, "n0-z", 1, 0), lossy(41, 0, "n1-z", 1, 0)
			marked["dscp"], udp["proto"] = af21, "udp"
			e.links, e.events, e.to = plain, []object{marked, udp}, 90
			sc := e.scenario(t)
			for i := range sc.Sites {
				sc.Sites[i].AlsoProbe = []evidence.Kind{kinds[atN0], kinds[atN1]}
			}
			run := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(verdict.Answer) {}}
			told := narrate(&run)
			result, err := run.Run(t.Context())
			check(t, err)
			last := result.History.Lines[len(result.History.Lines)-1].Verdicts
			for near, kind := range kinds {
				from := func(p verdict.Place) bool {
					return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Near.String() == near })
				}
				if !slices.ContainsFunc(last, func(v verdict.Verdict) bool {
					return v.Only == kind && (from(v.Place) || slices.ContainsFunc(v.Candidates, from))
				}) {
					t.Fatalf("no verdict names or suspects the link from %s for %v:%s", near, kind, told)
				}
			}
		})
	}
}
