package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func (v *view) weighAll() (all, open []*rival) {
	v.renewChart()
	v.fit()
	return v.eliminate()
}

// nextIsOpen reports whether the link after the suspect keeps a chance that no claim may leave out.
func (v *view) nextIsOpen() bool {
	_, open := v.weighAll()
	return slices.ContainsFunc(open, func(r *rival) bool { return r.Kind < router && r.offsets[0] == 1 && r.chance > 0.01 })
}

func (w *witness) replied(ttl int, replies count) {
	w.hops = append(w.hops, hopCount{count: replies, arm: &arm{TTL: uint8(ttl)}, ttl: ttl, router: w.path[ttl].ID})
}

func TestALinkStaysOpenIfItsOtherFlowsSuffer(t *testing.T) {
	// The router at m and n loses replies, and the next one answers from p and from q.
	for lost, want := range map[float64]bool{6: true, 0: false} {
		v := twinView()
		for range 10 {
			for _, rest := range []string{"pz", "qz"} {
				v.addFlow("sam"+rest, count{200, 6}, true).replied(3, count{33, 1})
				v.addFlow("sbn"+rest, count{200, lost}, false)
				v.addFlow("scdez", count{200, 0}, false)
				v.addFlow("scfez", count{200, 0}, false)
			}
		}
		if got := v.nextIsOpen(); got != want {
			t.Errorf("where the other branch loses %v of 200, the link after both is open: %v", lost, got)
		}
	}
}

func TestALinkStaysOpenIfTheFlowsThatTurnOffBeforeItAreWell(t *testing.T) {
	// Tunnels from m and from n end at y, so that those two pass for one router.
	for lost, want := range map[float64]bool{0: true, 12: false} {
		v := lossView(map[netip.Addr]seam.Router{hopAddr('n'): {ID: hopAddr('m')}})
		for range 30 {
			v.addFlow("samyz", count{200, 6}, true)
			v.addFlow("tbnyz", count{200, 0}, false)
		}
		v.addFlow("samxw", count{400, lost}, true)
		v.addFlow("samuv", count{400, lost}, true)
		if got := v.nextIsOpen(); got != want {
			t.Errorf("where those that turn off lose %v of 400, the link is open: %v", lost, got)
		}
	}
}

func TestHarmThatFollowsOtherLinksIsNotPickedByAHash(t *testing.T) {
	// With more probes, one of the two faults would be set aside before any claim is made.
	for byPath, lost := range map[bool]float64{true: 1, false: 6} {
		v := lossView(nil)
		for i := range 8 {
			for j, hops := range []string{"samyz", "tamxz", "tamyz", "uamyz"} {
				v.addFlow(hops, count{30 * lost, lost * oneIf(byPath && j < 2 || !byPath && i%2 == 0)}, true)
			}
		}
		all, _ := v.weighAll()
		if got := v.mayBeSeveral(&claim{along: bounds{v.panel[0], stretch{2, 3}}}, all); got != byPath {
			t.Errorf("with faults on the links from s and to x: %v, it may be several: %v", byPath, got)
		}
	}
}

func TestADeadHostNeedsItsLastRouterToAnswerItsOwnFlows(t *testing.T) {
	for lost, want := range map[float64]bool{10: true, 0: false} {
		v := lossView(nil)
		v.Live, v.Onset, v.p = true, 1, 0.99
		w := v.addFlow("samyz", count{20, 20}, true)
		w.replied(5, count{10, lost})
		if got := v.mayDieEarlier(&rival{on: []crossing{{witness: w}}}); got != want {
			t.Errorf("where that router loses %v of 10, the flows may die before it: %v", lost, got)
		}
	}
}

func TestALinkInAHoleIsNotClearedUnderAnotherAddress(t *testing.T) {
	// The router b is short of replies, and the map takes n for one of its addresses.
	v, flows := viewOf(map[string]float64{"a*c": 20, "abc": 5, "ync": -40})
	v.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('n'): {ID: hopAddr('b')}}})
	flows["ync"].path = v.path(flows["ync"].Flow)
	var c claim
	if v.addLink(&c, bounds{flows["a*c"], stretch{1, 3}}); !slices.Contains(c.Links, verdict.Link{Near: hopAddr('b'), Far: hopAddr('c')}) {
		t.Errorf("it lists %v", c.Links)
	}
}

func TestAGapIsInDoubtIfTracesTheOtherWayShowARouterInIt(t *testing.T) {
	for back, want := range map[string]bool{"x*ma": true, "x**a": false} {
		v, _ := viewOf(map[string]float64{"a**x": 20, back: 0})
		if got := v.shownOtherWay(verdict.Link{Near: hopAddr('a'), Far: hopAddr('x'), HiddenHops: 2}); got != want {
			t.Errorf("beside %s it is in doubt: %v", back, got)
		}
	}
}
