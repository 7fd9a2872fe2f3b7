//go:build long

package oncall_test

import (
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

func TestHarmThatBeginsWithNamedFaultsPages(t *testing.T) {
	t.Parallel()
	// The last is on a way back, so it gets no name.
	d := watch(t, threeTransits(150, linkLoss(70, "atl0", "a-lon", 0.2), linkLoss(70, "atl1", "a-lon", 0.2), linkLoss(70, "c-fra~c-x2", "c-fra", 0.2),
		linkLoss(70, "b-lon~cab-br", "b-lon", 0.2), linkLoss(70, "b-fra~dsl-br", "dsl-br", 0.15)))
	if len(d.pages) == 0 {
		t.Fatal("nothing paged")
	}
	if !slices.ContainsFunc(d.pages, unnamed) {
		t.Error("no page is for the way back")
	}
}

func unnamed(p page) bool { return p.Verdict.State == verdict.Undetermined }

func TestHarmFarLargerThanTheFaultThatBeganWithItPages(t *testing.T) {
	t.Parallel()
	d := watch(t, threeTransits(100, linkLoss(60, "c-fra~c-x2", "c-fra", 0.2), linkLoss(60, "b-fra~dsl-br", "dsl-br", 0.15)))
	if len(d.pages) != 2 || !slices.ContainsFunc(d.pages, unnamed) {
		t.Error("want a page for the link, and one for the way back")
	}
}

func TestHarmThatBeginsWithALargerNamedFaultPages(t *testing.T) {
	t.Parallel()
	d := watch(t, threeTransits(110, linkLoss(60, "a-ams~k-ams", "k-ams", 0.2), linkLoss(60, "b-nyc~fib-br", "fib-br", 0.15)))
	if len(d.pages) != 2 || !slices.ContainsFunc(d.pages, unnamed) {
		t.Error("want a page for the uplink, and one for the way back")
	}
}

// The site's own replies come back by the same link.
func TestTheRepliesThatCrossAnUplinkDoNotPage(t *testing.T) {
	t.Parallel()
	if d := watch(t, threeTransits(110, linkLoss(60, "b-ams~k-ams", "", 0.2))); len(d.pages) != 1 {
		t.Error("want one page")
	}
}

// Any site's replies may cross this link, but they would lose 20% there.
func TestHarmThatBeginsWithALargerFaultInTransitPages(t *testing.T) {
	t.Parallel()
	d := watch(t, threeTransits(110, linkLoss(60, "a-ams~a-lon", "a-ams", 0.2), linkLoss(60, "b-nyc~fib-br", "fib-br", 0.15)))
	if len(d.pages) < 2 {
		t.Errorf("two faults gave %v", d)
	}
}

func TestHeavyLossOnAYoungMapPagesInTime(t *testing.T) {
	t.Parallel()
	o := outages(40)[3]
	sc := threeTransits(75, o.events...)
	sc.Seed = 23
	if late := o.pagesBy(t, sc, 70); late != nil {
		t.Error(late)
	}
}

func TestTheRepliesThatCrossTwoFaultsDoNotPage(t *testing.T) {
	t.Parallel()
	if d := watch(t, threeTransits(130, linkLoss(70, "atl0", "a-lon", 0.2), linkLoss(70, "c-fra~c-x2", "c-fra", 0.2))); len(d.pages) != 2 {
		t.Error("want two pages")
	}
}

func TestTheRepliesThatCrossARouterDoNotPage(t *testing.T) {
	t.Parallel()
	if d := watch(t, threeTransits(110, scenario.Event{AtS: 60, Kind: scenario.RouterLoss, Router: "a-lon", Loss: 0.1})); len(d.pages) != 1 {
		t.Error("want one page")
	}
}

// Few networks show it, and which do turns on small things in the solver. Here the links start at addresses that are not joined.
func TestARouterPagesOnce(t *testing.T) {
	t.Parallel()
	sc, d := must(gen.Quirks{}.New("mesh", "tiny", 7)).Scenario, newDesk(lab.VirtualStart)
	sc.DurationS, sc.Events = 90, []scenario.Event{{AtS: 60, Kind: scenario.RouterLoss, Router: "r19", Loss: 0.1}}
	must(lab.Virtual{Scenario: sc, Answered: d.hear}.Run(t.Context()))
	if len(d.pages) != 1 {
		t.Errorf("one router gave %v", d)
	}
}
