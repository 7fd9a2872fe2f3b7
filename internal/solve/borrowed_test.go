package solve

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// lossView has no flows yet, and knows the given routers.
func lossView(routers map[netip.Addr]seam.Router) *view {
	v, _ := viewOf(nil)
	v.atlas = newAtlas(&seam.Globals{Routers: routers})
	v.odds, v.scratch, v.Symptom, v.byID = newOdds(0.001), newScratch(0), loss, map[seam.FlowID]*witness{}
	return v
}

// addFlow adds one whose third hop is the suspect's far end, if it crosses that.
func (v *view) addFlow(hops string, probes count, crosses bool) *witness {
	f := &seam.Flow{ID: seam.FlowID(len(v.byID) + 1), Reached: true}
	for i, letter := range hops {
		f.Hops = append(f.Hops, seam.Hop{Addr: hopAddr(letter), Back: uint8(i + 1)})
	}
	f.Tuple.Src, f.Tuple.Dst = hopAddr(rune('A'+f.ID%5)), hopAddr(rune('G'+f.ID%7))
	w := &witness{member: &member{Flow: f, path: v.path(f)}, count: probes, crosses: crosses, at: stretch{2, 3}, anchor: 3}
	w.flowOdds, v.byID[f.ID] = v.flow(probes, false), w
	if crosses {
		v.panel = append(v.panel, w)
	} else {
		v.others = append(v.others, w)
	}
	return w
}

func drawn(r *rand.Rand, n int, p float64) count {
	c := count{N: float64(n)}
	for range n {
		c.K += oneIf(r.Float64() < p)
	}
	return c
}

func TestRepliesFromAJoinedAddressDoNotShowThatARouterHasNoLimit(t *testing.T) {
	// The router at m is short of replies. The map takes n for another of its addresses, and n answers well.
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		v := lossView(map[netip.Addr]seam.Router{hopAddr('n'): {ID: hopAddr('m'), Kin: hopAddr('m')}})
		v.Limits = map[netip.Addr]float32{hopAddr('m'): 20}
		for i := range 40 {
			hurt := oneIf(i%2 == 0)
			w := v.addFlow([]string{"sanyz", "samyz"}[int(hurt)], drawn(r, 200, 0.03*hurt), hurt > 0)
			w.hops = []hopCount{{count: drawn(r, 15, 0.04*hurt), arm: &arm{TTL: 3}, ttl: 3, router: hopAddr('m')}}
		}
		v.renewChart()
		v.fit()
		all, _ := v.eliminate()
		into := first(all, func(r *rival) bool { return r.place == place{Kind: arrival, Far: hopAddr('m')} })
		if into.hops > v.Witness {
			t.Errorf("seed %d: its lost replies give %.1f nats for the link into it", seed, into.hops)
		}
	}
}

func TestAnOnsetShowsNoFaultBesideHeavyLossThatWasSetAside(t *testing.T) {
	for beside, want := range map[float64]bool{0.03: true, 0.5: false} {
		for seed := range uint64(50) {
			r := rand.New(rand.NewPCG(seed, 0))
			v := lossView(nil)
			for range 20 {
				v.addFlow("samyz", drawn(r, 100, 0.03), true)
				v.addFlow("samxw", drawn(r, 100, beside), true)
			}
			v.renewChart()
			v.fit()
			v.eliminate()
			// The link has long carried all of its load, and the flows were well.
			v.Suspect, v.gauges, v.tested = place{Kind: arrival, Far: hopAddr('m')}, new(gauges), v.panel
			v.gauges.link()
			step := seam.Step{Near: hopAddr('a'), Far: hopAddr('m')}
			v.gauges.set(v.gauges.laneOf(v.atlas, step), 0, &seam.Rate{Step: step, PerSecond: 500})
			v.gauges.at(v.Suspect).Carried = 500
			v.Onset = v.Onset.Add(time.Minute)
			for _, w := range v.tested {
				w.Past = []bygone{{Count: count{N: 50}}}
			}
			weighed, _ := v.response()
			if got := weighed.borne > 0; got != want || weighed.unsettled == want {
				t.Errorf("seed %d: beside a loss of %v the onset counts: %v, want %v", seed, beside, got, want)
			}
		}
	}
}

// ask gives a flow of a site the replies of its third hop.
func ask(w *witness, site int, replies count) {
	w.Flow.Site, w.hops = string(rune('a'+site)), []hopCount{{count: replies, arm: &arm{TTL: 3}, ttl: 3, router: w.path[3].ID}}
}

func TestALimitedRoutersLostRepliesProveNoMoreForComingFromManySites(t *testing.T) {
	v := lossView(nil)
	v.Limits = map[netip.Addr]float32{hopAddr('m'): 100}
	for i := range 24 {
		ask(v.addFlow("samyz", count{200, 7}, true), i%6, count{40, []float64{1, 1, 1, 1, 1, 8}[i%6]})
	}
	v.renewChart()
	v.fit()
	all, _ := v.eliminate()
	if into := first(all, func(r *rival) bool { return r.place == place{Kind: arrival, Far: hopAddr('m')} }); into.hops > v.Witness {
		t.Errorf("they give %.1f nats for the link into it", into.hops)
	}
}

func TestAFirstRouterThatLosesRepliesOnAllItsFlowsIsNotOutvoted(t *testing.T) {
	// The claim lies past m and n, on the way to y. The link into m has a fault, which the flows to x have met too seldom to show.
	v := lossView(nil)
	var ends []bounds
	for range 20 {
		for _, hops := range []string{"samyz", "sanyz"} {
			w := v.addFlow(hops, count{200, 6}, true)
			ask(w, 0, count{30, oneIf(hops == "samyz")})
			ends = append(ends, bounds{w, stretch{3, 4}})
		}
		ask(v.addFlow("samxw", count{5, 0}, false), len(v.others)%4, count{30, 1})
	}
	v.fit()
	if near, _ := v.bracket(ends); near < v.Witness {
		t.Errorf("the first routers' replies give %.1f nats", near)
	}
}
