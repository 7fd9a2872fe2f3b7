package solve

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// randomFlows returns flows over so few addresses that they meet often, with an atlas that joins some of those.
func randomFlows(random *rand.Rand, n int) (*atlas, []*seam.Flow) {
	addr := func() netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(random.IntN(12))}) }
	routers := map[netip.Addr]seam.Router{}
	for range 6 {
		routers[addr()] = seam.Router{ID: addr(), Kin: addr(), Answers: seam.Answering(random.IntN(4))}
	}
	flows := make([]*seam.Flow, n)
	for i := range flows {
		name := string(rune('a' + random.IntN(3)))
		f := &seam.Flow{Site: name, Agent: name, Tuple: evidence.Flow{Src: addr(), Dst: addr()}, Reached: random.IntN(4) > 0}
		for range random.IntN(8) {
			f.Hops = append(f.Hops, seam.Hop{Addr: []netip.Addr{addr(), addr(), {}}[random.IntN(3)]})
		}
		flows[i] = f
	}
	return newAtlas(&seam.Globals{Routers: routers}), flows
}

// chartOf draws some flows, and returns them with every place on them.
func chartOf(at *atlas, flows []*seam.Flow) (v *view, places []place) {
	v = &view{court: &court{atlas: at}, trial: new(trial)}
	for _, f := range flows {
		v.panel = append(v.panel, &witness{member: &member{Flow: f, path: v.path(f)}})
	}
	v.draw()
	for number := 1; number < len(v.chart.places.values); number++ {
		places = append(places, v.chart.place(int32(number)))
	}
	return v, places
}

func TestAChartNumbersEachPlaceOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 50 {
		v, places := chartOf(randomFlows(random, 20))
		for i, p := range places {
			if slices.Index(places, p) != i {
				t.Fatalf("%v has two numbers", p)
			}
		}
		for _, w := range v.panel {
			if first := v.chart.place(w.placesOf(&w.legs[1])[0]); first != agentOf(w.Flow) {
				t.Fatalf("a flow starts at %v, want %v", first, agentOf(w.Flow))
			}
		}
	}
}

// Each of these spares a scan of hops. One that missed a flow would change verdicts.
func TestShortcutsFindEveryFlowThatMeetsAPlace(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 20 {
		at, flows := randomFlows(random, 10)
		v, places := chartOf(at, flows)
		for _, p := range places {
			selector, x := at.selector(p), newIndex[bool]()
			x.add(selector, true)
			for _, w := range v.panel {
				var addrs addrBits
				addrs.addFlow(w.Flow)
				_, meets := locate(&selector, w.Flow)
				if x.any(w.Flow, func(bool) bool { return true }) != meets {
					t.Fatalf("%v: the index differs on %+v", p, w.Flow)
				}
				if meets && (!x.mayMeet(w.member) || !addrs.mayMeet(&selector)) {
					t.Fatalf("%v: a filter misses %+v", p, w.Flow)
				}
			}
		}
	}
}
