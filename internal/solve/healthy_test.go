package solve

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// pairOf makes a view of one flow across the link from a to b, and its sibling. Both suffer.
func pairOf(control string) (*view, match) {
	v, flows := viewOf(map[string]float64{"sabz": 10, control: 10})
	m := match{flows["sabz"], flows[control]}
	m.treated.Flow.ID, m.control.Flow.ID = 1, 2
	m.treated.crosses, m.treated.at, m.treated.anchor = true, stretch{2, 3}, 3
	v.panel, v.others, v.byID = []*witness{m.treated}, []*witness{m.control}, map[seam.FlowID]*witness{1: m.treated, 2: m.control}
	v.Couples, v.odds, v.p = []pair{{1, 2}}, newOdds(0.001), 0.03
	v.renewChart()
	v.draw()
	return v, m
}

func TestSiblingsThatMayCrossAPlaceDoNotClearIt(t *testing.T) {
	// A router before b has the addresses a and x, and b is short of replies.
	for control, want := range map[string]bool{"sx*z": true, "sxyz": false} {
		v, m := pairOf(control)
		v.bearing.controls = 10
		into := &rival{place: place{Kind: arrival, Far: hopAddr('b')}, nears: []netip.Addr{hopAddr('a'), hopAddr('x')}}
		into.join(m.treated, 3, true)
		if got := v.mayBeOnWayOut([]*rival{into}); got != want {
			t.Errorf("beside %s the link is still open: %v, want %v", control, got, want)
		}
	}
}

func TestAFlowThatLosesFarMoreThanTheFaultShowsNoDirection(t *testing.T) {
	for lost, want := range map[float64]bool{6: true, 100: false} {
		v, m := pairOf("sxyz")
		m.treated.count, m.control.count = count{200, lost}, count{200, 0}
		along := bounds{m.treated, m.treated.at}
		if b := v.direction(&claim{along: along, ends: []bounds{along}}, nil, nil); b.siblings > 0 != want {
			t.Errorf("%v lost of 200 gives %.2f nats", lost, b.siblings)
		}
	}
}

func TestTheLossOfAPastSurgeIsForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		lost []float64
		kept int
	}{
		"steady":  {[]float64{9, 12, 7, 10, 6, 9, 8, 7}, 8},
		"growing": {[]float64{9, 9, 9, 9, 60, 60, 60, 60}, 8},
		"a surge": {[]float64{9, 60, 50, 9, 9, 9, 9, 9}, 5},
	} {
		v, _ := pairOf("sxyz")
		v.Suspect = place{Kind: arrival, Far: hopAddr('b')}
		var doses []dose
		probes := &arm{}
		for i, lost := range c.lost {
			d := dose{count: count{300, lost}, at: int64(100 + i)}
			doses, probes.Slots = append(doses, d), append(probes.Slots, slot{At: d.at, Both: d.count})
		}
		v.Members = []*member{{Arms: []*arm{probes}}}
		if shed := v.shedSurge(doses); len(probes.Slots) != c.kept || shed != (c.kept < len(c.lost)) {
			t.Errorf("%s: shed %v and kept %d slots, want %d", name, shed, len(probes.Slots), c.kept)
		}
	}
}

func TestAnAddressBeforeSilenceMayBeOfALinkOutToo(t *testing.T) {
	// The addresses b and c are the two ends of one link, and b and k are not.
	for other, want := range map[string]int{"sbcz": 1, "sbkz": 2} {
		v, flows := viewOf(map[string]float64{"sp*z": 10, other: 10})
		v.renewChart()
		v.draw()
		if got := v.pieces([]step{{flows["sp*z"], 3}, {flows[other], 3}}); got != want {
			t.Errorf("beside %s there are %d pieces, want %d", other, got, want)
		}
	}
}

// The emulator has no such fault, so the counts are written out.
// lossInsideARouter has the addresses m and n be one router's. It answers at m, and drops a tenth of what it forwards from there. The control's flows are well.
func lossInsideARouter(control string) (v *view, all, open []*rival) {
	v, _ = viewOf(nil)
	v.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('n'): {Kin: hopAddr('m')}}})
	v.odds, v.scratch, v.Symptom = newOdds(0.001), newScratch(0), loss
	for i := range 20 {
		hops, hurt := control, i%2 == 0
		if hurt {
			hops = "samyz"
		}
		f := &seam.Flow{Reached: true}
		for j, letter := range hops {
			f.Hops = append(f.Hops, seam.Hop{Addr: hopAddr(letter), Back: uint8(j + 1), RTT: time.Duration(j+1) * time.Millisecond})
		}
		f.Tuple.Src, f.Tuple.Dst = hopAddr('A'), hopAddr('B')
		w := &witness{member: &member{Flow: f, path: v.path(f)}, count: count{200, 20 * oneIf(hurt)}, crosses: hurt, at: stretch{2, 3}, anchor: 3}
		if w.flowOdds = v.flow(w.count, false); hurt {
			w.hops = []hopCount{{count: count{100, 0}, arm: &arm{TTL: 3}, ttl: 3, router: hopAddr('m')}}
			v.panel = append(v.panel, w)
		} else {
			v.others = append(v.others, w)
		}
	}
	v.renewChart()
	v.fit()
	all, open = v.eliminate()
	return v, all, open
}

func linkInIsOpen(control string) bool {
	_, _, open := lossInsideARouter(control)
	return slices.ContainsFunc(open, func(r *rival) bool { return r.place == place{Kind: arrival, Far: hopAddr('m')} })
}

func TestLossInsideARouterKeepsItsLinkInOpen(t *testing.T) {
	for control, want := range map[string]bool{"sxnyz": true, "sanyz": false} {
		if got := linkInIsOpen(control); got != want {
			t.Errorf("beside %s the link in is open: %v, want %v", control, got, want)
		}
	}
}

// All flows of the next link come by the bad way in, so a fault on it would look the same. Its name is true of both, as it starts at the router.
func TestLossInsideARouterGetsANameThatHoldsTheRouter(t *testing.T) {
	for _, control := range []string{"sxnwz", "sxnyz", "sanyz"} {
		v, all, open := lossInsideARouter(control)
		links := slices.DeleteFunc(open, (*rival).isEnd)
		c := v.claimOf(all, links[0])
		if !slices.ContainsFunc(c.Links, func(l verdict.Link) bool { return l.Near == hopAddr('m') }) {
			t.Errorf("beside %s the claim is %v", control, c.Links)
		}
	}
}
