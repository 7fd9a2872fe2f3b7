package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// hopAddr is the address of a router that a letter stands for. A star is a hole.
func hopAddr(letter rune) netip.Addr {
	if letter == '*' {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte{192, 0, 2, byte(letter)})
}

// viewOf maps some flows, each given by its hops and by the evidence that it suffers.
func viewOf(flows map[string]float64) (*view, map[string]*witness) {
	params, byHops := Defaults(), map[string]*witness{}
	v := &view{court: &court{Params: &params, atlas: newAtlas(&seam.Globals{}), gauges: &gauges{}}, trial: &trial{}, scratch: newScratch(0)}
	for hops, gain := range flows {
		f := &seam.Flow{Reached: true}
		for _, letter := range hops {
			f.Hops = append(f.Hops, seam.Hop{Addr: hopAddr(letter)})
		}
		v.mapFlow(f)
		w := &witness{member: &member{Flow: f, path: v.path(f)}, flowOdds: &flowOdds{gain: gains{gain}}}
		v.others, byHops[hops] = append(v.others, w), w
	}
	return v, byHops
}

// mapFlow gives each step of a flow a lane with a probe a second, and no gauge.
func (v *view) mapFlow(f *seam.Flow) {
	for _, step := range f.Steps() {
		if v.gauges.find(step) == 0 {
			id := v.gauges.add(step)
			v.gauges.replaceRate(&v.gauges.lanes[id], laneRate{Rate: 1e6})
		}
	}
}

func TestAHoleIsListedWithEachLinkThatItsOwnFlowsDoNotClear(t *testing.T) {
	for clean, want := range map[string]string{"abx": "bc", "ybc": "ab"} {
		// The router b is short of replies, and most flows across one of its links go another way.
		v, flows := viewOf(map[string]float64{"a*c": 20, "abc": 5, clean: -40})
		var c claim
		v.addLink(&c, bounds{flows["a*c"], stretch{1, 3}})
		links := []verdict.Link{{Near: hopAddr('a'), Far: hopAddr('c'), HiddenHops: 1}, {Near: hopAddr(rune(want[0])), Far: hopAddr(rune(want[1]))}}
		if !slices.Equal(c.Links, links) {
			t.Errorf("with %s clean it lists %v, want %v", clean, c.Links, links)
		}
	}
}

func TestALongGapIsNoSilentRegionIfOtherTracesShowARouterInIt(t *testing.T) {
	for other, want := range map[string]bool{"a**b**c": true, "a*b***c": true, "x**b**c": false, "a*b**c": false} {
		v, flows := viewOf(map[string]float64{"a*****c": 20, other: 0})
		var c claim
		if v.addLink(&c, bounds{flows["a*****c"], stretch{1, 7}}); c.unfilled != want {
			t.Errorf("beside %s the claim waits: %v, want %v", other, c.unfilled, want)
		}
	}
}

func TestAClaimWaitsRatherThanListALinkThatNoTraceShows(t *testing.T) {
	// A few traces show the limited router b before c, but none after a.
	v, flows := viewOf(map[string]float64{"a*c": 20, "w*c": 0, "x*c": 0, "y*c": 0, "zbc": 0})
	v.Limits = map[netip.Addr]float32{hopAddr('b'): 1}
	var c claim
	if v.addLink(&c, bounds{flows["a*c"], stretch{1, 3}}); !c.unfilled {
		t.Errorf("it lists %v", c.Links)
	}
}

func TestATargetIsNamedOnlyIfItHurtsSeveralAgentsAlike(t *testing.T) {
	for _, c := range []struct {
		lost  []float64
		picks bool
	}{{[]float64{15, 15, 15}, false}, {[]float64{30, 15, 0}, true}, {[]float64{15}, true}} {
		v, _ := viewOf(nil)
		v.odds, v.least = newOdds(0.001), 0.03
		flow := func(agent string, target rune, lost float64) *witness {
			f := &seam.Flow{Agent: agent}
			f.Tuple.Dst = hopAddr(target)
			return &witness{member: &member{Flow: f}, flowOdds: &flowOdds{}, count: count{500, lost}}
		}
		v.others = []*witness{flow("other", 'n', 0)}
		for i, lost := range c.lost {
			v.panel = append(v.panel, flow(string(rune('a'+i)), 't', lost))
		}
		if got := v.picksAgents(&rival{place: place{Kind: target, Far: hopAddr('t')}}); got != c.picks {
			t.Errorf("agents that lose %v of 500 are picked: %v, want %v", c.lost, got, c.picks)
		}
	}
}

func TestALinkInAHoleStaysListedUntilItsOwnFlowsClearIt(t *testing.T) {
	hole := verdict.Link{Near: hopAddr('a'), Far: hopAddr('c'), HiddenHops: 1}
	for other, want := range map[string]bool{"xyc": false, "xbc": true} {
		v, flows := viewOf(map[string]float64{"a*c": 20, other: -40})
		v.Finding.Links = []verdict.Link{hole, {Near: hopAddr('b'), Far: hopAddr('c')}}
		if got := v.narrower(&claim{Place: verdict.Place{Links: []verdict.Link{hole}}, along: bounds{witness: flows["a*c"]}}); got != want {
			t.Errorf("with %s clean the hole alone is narrower: %v, want %v", other, got, want)
		}
	}
}

func TestOnlyFlowsThatTakeALinkClearIt(t *testing.T) {
	link := verdict.Link{Near: hopAddr('b'), Far: hopAddr('c')}
	for well, want := range map[string]bool{"xbc": true, "cbx": false, "bxc": false} {
		if v, _ := viewOf(map[string]float64{well: -40}); v.isClear(link) != want {
			t.Errorf("flows by %s clear it: %v, want %v", well, !want, want)
		}
	}
}

func TestAHoleIsFilledByARouterThatShowsAnotherAddressOnEachWayIn(t *testing.T) {
	// The limited router is b from a, and d from x. Traces from a show it only when they miss c.
	v, flows := viewOf(map[string]float64{"a*c": 20, "ab*": 0, "xdc": 0})
	v.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('b'): {Kin: hopAddr('b')}, hopAddr('d'): {Kin: hopAddr('b')}}})
	var c claim
	v.addLink(&c, bounds{flows["a*c"], stretch{1, 3}})
	for _, want := range []verdict.Link{{Near: hopAddr('a'), Far: hopAddr('b')}, {Near: hopAddr('d'), Far: hopAddr('c')}} {
		if !slices.Contains(c.Links, want) {
			t.Errorf("it lists %v, without %v", c.Links, want)
		}
	}
}

func TestALinkInAHoleIsListedIfItsOwnFlowsSuffer(t *testing.T) {
	// The branches a and x pass for one router, and x's flows are well.
	v, flows := viewOf(map[string]float64{"a*c": 20, "ab*": 10, "xbc": -40})
	v.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('a'): {Kin: hopAddr('a')}, hopAddr('x'): {Kin: hopAddr('a')}}})
	for _, w := range flows {
		w.path = v.path(w.Flow)
	}
	var c claim
	if v.addLink(&c, bounds{flows["a*c"], stretch{1, 3}}); !slices.Contains(c.Links, verdict.Link{Near: hopAddr('a'), Far: hopAddr('b')}) {
		t.Errorf("it lists only %v", c.Links)
	}
}
