package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// twinView has a router with the addresses m and n.
func twinView() *view {
	return lossView(map[netip.Addr]seam.Router{hopAddr('m'): {Kin: hopAddr('m')}, hopAddr('n'): {Kin: hopAddr('m')}})
}

// claimInto maps the view's flows, and claims the link from a to m.
func (v *view) claimInto() claim {
	for _, w := range slices.Concat(v.panel, v.others) {
		v.mapFlow(w.Flow)
	}
	v.fit()
	c := claim{along: bounds{v.panel[0], stretch{2, 3}}, Place: verdict.Place{Links: []verdict.Link{{Near: hopAddr('a'), Far: hopAddr('m')}}}}
	v.addParallels(&c)
	return c
}

func TestAParallelLinkIsClearedOnlyIfNoneOfItsFlowsSufferAndAllOfTheOthers(t *testing.T) {
	for hurt, want := range map[[2]int]bool{{40, 0}: true, {20, 0}: false, {20, 4}: false} {
		v := twinView()
		for i := range 40 {
			v.addFlow("samyz", count{200, 6 * oneIf(i < hurt[0])}, true)
			v.addFlow("sanyz", count{200, 6 * oneIf(i < hurt[1])}, false)
		}
		if c := v.claimInto(); (len(c.Links) == 1 && !c.unfilled) != want {
			t.Errorf("with %v of each link's 40 flows hurt, the claim lists %v and waits: %v", hurt, c.Links, c.unfilled)
		}
	}
}

func TestHarmScatteredOverUnjoinedAddressesClearsNoneOfThem(t *testing.T) {
	v := lossView(nil)
	for i := range 40 {
		v.addFlow("samyz", count{400, 12 * oneIf(i < 20)}, true)
		v.addFlow("sanyz", count{400, 12 * oneIf(i < 20)}, false)
		v.addFlow("saoyz", count{400, 0}, false)
	}
	if c := v.claimInto(); len(c.Links) != 3 {
		t.Errorf("the claim lists %v", c.Links)
	}
}

func TestAParallelLinkIsNotNamedBeforeAllOfItsFlowsAreSeenToSuffer(t *testing.T) {
	v := twinView()
	for i := range 40 {
		v.addFlow("samyz", count{8, oneIf(i%4 == 0)}, true)
		v.addFlow("sanyz", count{200, 0}, false)
	}
	if c := v.claimInto(); !c.mixed {
		t.Errorf("with a loss or none on each flow, the claim %v does not wait", c.Links)
	}
}

func TestWellBranchesThatAreJoinedAsOneRouterAreNotListed(t *testing.T) {
	const branches = "mnbcdefghijk"
	routers := map[netip.Addr]seam.Router{}
	for _, b := range branches {
		routers[hopAddr(b)] = seam.Router{ID: hopAddr('m')}
	}
	v := lossView(routers)
	for i, b := range branches {
		for range 20 {
			v.addFlow("sa"+string(b)+"yz", count{200, 6 * oneIf(i < 2)}, i == 0)
		}
	}
	if c := v.claimInto(); len(c.Links) != 2 || c.unfilled {
		t.Errorf("with two addresses hurt, the claim lists %v and waits: %v", c.Links, c.unfilled)
	}
}

func TestAnAddressThatSparesOtherFlowsMayHideAParallelLink(t *testing.T) {
	// One hash picks the link from a and the next hop. Replies leave by one link only, so no trace from a shows n.
	for lost, want := range map[float64]bool{0: true, 6: false} {
		v := twinView()
		for range 20 {
			v.addFlow("samyz", count{200, 6}, true)
			v.addFlow("samxz", count{200, lost}, false)
		}
		if c := v.claimInto(); c.unfilled != want {
			t.Errorf("if the flows that go on to x lose %v of 200, the claim waits: %v, want %v", lost, c.unfilled, want)
		}
	}
}

func TestRoutersThatSufferFromAFaultEarlierInAClaimCountTowardItsWidth(t *testing.T) {
	v := lossView(nil)
	for i := range 40 {
		probes := count{200, 6 * oneIf(i%2 == 0)}
		v.addFlow("samyz", probes, true)
		v.addFlow("sanxw", probes, true)
	}
	v.fit()
	link := func(near, far rune) verdict.Link { return verdict.Link{Near: hopAddr(near), Far: hopAddr(far)} }
	for akin, links := range [][]verdict.Link{{link('a', 'm')}, {link('s', 'a'), link('a', 'm')}} {
		c := claim{Place: verdict.Place{Links: links}}
		if v.addParallel(&c, link('a', 'm'), link('a', 'n')); len(c.Links) != len(links)+1 || len(c.akin) != akin {
			t.Errorf("a claim on %v lists %v, with %d more routers", links, c.Links, len(c.akin))
		}
	}
}

func TestParallelLinksAreAllListedIfOneHashMayPickTheNearAddressAndTheLink(t *testing.T) {
	// The flows from a suffer at both addresses of the next router. If a is one of several links out, they may all take the link to n.
	for answers, want := range map[seam.Answering]int{seam.ByLinkIn: 1, seam.ByLinkOut: 2} {
		far := seam.Router{ID: hopAddr('m'), Answers: seam.ByLinkOut}
		v := lossView(map[netip.Addr]seam.Router{hopAddr('a'): {Answers: answers}, hopAddr('m'): far, hopAddr('n'): far})
		for range 40 {
			v.addFlow("samyz", count{200, 6}, true)
			v.addFlow("sanyz", count{200, 6}, true)
		}
		if c := v.claimInto(); len(c.Links) != want {
			t.Errorf("if a answers in way %d, the claim lists %v", answers, c.Links)
		}
	}
}
