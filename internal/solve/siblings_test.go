package solve

import (
	"testing"

	"hopscope/internal/model/seam"
)

func TestWellSiblingsClearALinkThatOtherFaultsFlowsCross(t *testing.T) {
	// The suspect is the branch b, and its sibling goes by c. Another fault hurts the branch x, and all go on to z.
	v, flows := viewOf(map[string]float64{"abmz": 30, "acmz": -20, "axmz": 25})
	treated, control := flows["abmz"], flows["acmz"]
	treated.Flow.ID, control.Flow.ID, treated.crosses, treated.at = 1, 2, true, stretch{1, 2}
	v.panel, v.others = []*witness{treated}, []*witness{control, flows["axmz"]}
	v.byID, v.Couples = map[seam.FlowID]*witness{1: treated, 2: control}, []pair{{1, 2}}
	v.odds, v.scratch = newOdds(0.001), new(scratch)
	for _, w := range flows {
		w.N = 500
	}
	v.renewChart()
	rivals := v.rivals(func(*witness) float64 { return 1 })
	for far, want := range map[rune]bool{'b': false, 'z': true} {
		r := first(rivals, func(r *rival) bool { return r.place == place{Kind: arrival, Far: hopAddr(far)} })
		v.explains(r)
		if v.weigh(r); r.cleared > v.Sure != want {
			t.Errorf("the link into %c is cleared by %.0f nats", far, r.cleared)
		}
	}
}

func TestWellFlowsClearALinkThoughAsManyOthersSuffer(t *testing.T) {
	// The branches b and x each have a fault, and all go on to z.
	for lost, want := range map[float64]bool{0: true, 6: false} {
		v := lossView(nil)
		for range 20 {
			v.addFlow("sabmz", count{200, 6}, true)
			v.addFlow("saxmz", count{200, 6}, false)
			v.addFlow("sacmz", count{200, lost}, false)
		}
		v.renewChart()
		v.fit()
		all, _ := v.eliminate()
		if r := first(all, func(r *rival) bool { return r.place == place{Kind: arrival, Far: hopAddr('z')} }); r.cleared > v.Sure != want {
			t.Errorf("if the flows by c lose %v of 200, the link into z is cleared by %.0f nats", lost, r.cleared)
		}
	}
}
