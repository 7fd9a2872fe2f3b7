package gate

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// A set is so many flows, which share so many probes a second.
type set struct {
	flows int
	rate  float32
}

var (
	acrossSet = set{48, 480}
	// Each rival has flows that avoid the claim, and the claim has flows that avoid the rival.
	rivalSet, withoutSet = set{16, 160}, set{8, 80}
	// routerSet stays under the 100 replies a second that many routers allow.
	routerSet = set{16, 64}
)

const (
	// Controls are drawn for the mostRivals busiest steps within reach steps of the claim.
	mostRivals, reach = 8, 3
	// leastFlows are drawn across each link of a long claim.
	leastFlows = 8
	// flowRate is the most probes a second for one flow.
	flowRate = 40
)

// Order returns what has changed in the test's orders. It must be given to the shards at every cut, or they drop the test.
func (t *Test) Order() seam.Order {
	order := t.order
	order.Trial, t.order = t.id, seam.Order{}
	return order
}

func (t *Test) draw(d seam.Draw, s set) {
	d.Tag, d.Only = uint32(len(t.order.Draws)), t.claim.Only
	d.Count, d.Rate = (s.flows+t.shards-1)/t.shards, s.rate/float32(s.flows)
	t.order.Draws = append(t.order.Draws, d)
}

func matchOf(near, far netip.Addr) seam.Match {
	return seam.Match{Near: []netip.Addr{near}, Far: []netip.Addr{far}}
}

func (c *Claim) matches() (all []seam.Match) {
	for _, l := range c.Links {
		all = append(all, matchOf(l.Near, l.Far))
	}
	return all
}

func (t *Test) callAcross() {
	all := t.claim.matches()
	flows := max(leastFlows, acrossSet.flows/len(all))
	each := set{flows, acrossSet.rate * float32(flows) / float32(acrossSet.flows)}
	for i := range all {
		t.draw(seam.Draw{Through: all[i : i+1]}, each)
	}
}

// callControls draws the flows that tell the claim from each step near it: those that cross just one of the two.
func (t *Test) callControls(across []*flow) {
	var steps []seam.Step
	weights := map[seam.Step]float64{}
	for _, f := range across {
		first, last, _ := t.claim.within(f.legs)
		for i := max(0, first-reach); i < min(len(f.legs), last+1+reach); i++ {
			s := f.legs[i].Step
			if t.claim.lists(s) {
				continue
			}
			if weights[s] == 0 {
				steps = append(steps, s)
			}
			weights[s] += 1 / float64(max(1, first-i, i-last))
		}
	}
	slices.SortStableFunc(steps, func(a, b seam.Step) int { return cmp.Compare(weights[b], weights[a]) })
	claimed := t.claim.matches()
	for _, s := range steps[:min(len(steps), mostRivals)] {
		rival := []seam.Match{matchOf(s.Near, s.Far)}
		t.draw(seam.Draw{Through: rival, Avoid: claimed}, rivalSet)
		t.draw(seam.Draw{Through: claimed, Avoid: rival}, withoutSet)
	}
}

// across returns the flows that take a link of the claim.
func (t *Test) across() []*flow {
	return slices.DeleteFunc(slices.Clone(t.flows), func(f *flow) bool {
		_, _, crosses := t.claim.within(f.legs)
		return !crosses
	})
}

// share returns the rate for each of some flows. Many links have only a few.
func (s set) share(flows int) float32 { return min(flowRate, s.rate/float32(flows)) }

// probeFew gives the whole rate to the flows across the claim, if they are fewer than were called for.
func (t *Test) probeFew(across []*flow) {
	if len(across) >= acrossSet.flows {
		return
	}
	for _, f := range across {
		t.order.Probes = append(t.order.Probes, seam.Probe{Flow: f.ID, Rate: acrossSet.share(len(across))})
	}
}

// askRouters aims probes at the routers where flows enter the claim and leave it.
func (t *Test) askRouters(across []*flow) {
	askable := slices.DeleteFunc(slices.Clone(across), func(f *flow) bool { return f.Echo })
	asked := min(len(askable), routerSet.flows)
	for i := range asked {
		// They were drawn link by link, so the first few may all take one.
		f := askable[i*len(askable)/asked]
		first, last, _ := t.claim.within(f.legs)
		for _, ttl := range []int{f.legs[first].ttl, f.legs[last].farTTL()} {
			if ttl > 0 && ttl <= len(f.Hops) {
				t.order.Probes = append(t.order.Probes, seam.Probe{Flow: f.ID, TTL: uint8(ttl), Rate: routerSet.share(asked)})
			}
		}
	}
}
