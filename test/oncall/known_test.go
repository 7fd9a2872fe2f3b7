//go:build long

package oncall_test

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

func TestHarmThatBeginsWithNamedFaultsPages(t *testing.T) {
	t.Parallel()
	// The last is on a way back, so it gets no name.
	d := watch(t, threeTransits(150, linkLoss(70, "atl0", "a-lon", 0.2), linkLoss(70, "atl1", "a-lon", 0.2), linkLoss(70, "c-fra~c-x2", "c-fra", 0.2),
		linkLoss(70, "b-lon~cab-br", "b-lon", 0.2), linkLoss(70, "b-fra~dsl-br", "dsl-br", 0.15)))
	if len(d.pages) == 0 {
		t.Fatal("nothing paged")
	}
	wrong := fmt.Errorf("no page is for the way back: %v", d)
	for _, p := range d.pages {
		if p.Verdict.State == verdict.Undetermined {
			t.Log(report.Verdict(p.Verdict))
			wrong = nil
		}
	}
	knownbug.Shows(t, wrong)
}

// Few networks show it, and which do turns on small things in the solver.
func TestARouterPagesOnce(t *testing.T) {
	t.Parallel()
	sc, d := must(gen.Quirks{}.New("mesh", "tiny", 7)).Scenario, newDesk(lab.VirtualStart)
	sc.DurationS, sc.Events = 90, []scenario.Event{{AtS: 60, Kind: scenario.RouterLoss, Router: "r19", Loss: 0.1}}
	must(lab.Virtual{Scenario: sc, Answered: d.hear}.Run(t.Context()))
	if len(d.pages) == 0 {
		t.Fatal("nothing paged")
	}
	var wrong error
	if len(d.pages) > 1 {
		wrong = fmt.Errorf("one router gave %v", d)
	}
	knownbug.MayShow(t, wrong)
}
