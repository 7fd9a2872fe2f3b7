package gate

import (
	"math"
	"slices"

	"hopscope/internal/model/seam"
)

// The thresholds are in nats. journal/a-gate-in-shadow.md has what others would hold back.
const (
	leastHarm = 7
	// leastLead is far lower, since many links have a neighbour that only their routers' scarce replies tell from them.
	leastLead = 2
	// unevenCost is the prior against a fault that spares some flows.
	unevenCost = 2
)

// Weight is what the fresh probes say of a claim so far.
type Weight struct {
	// Harm is the evidence that the flows across it, or across one of its links, suffer as it says.
	Harm float64
	// Lead is the evidence for it over the likeliest other step on those flows. It is infinite if they have none.
	Lead float64
	// Holes counts the hidden hops that its flows have not shown to be silent routers.
	Holes int
}

// Passes reports whether the claim may be published.
func (w Weight) Passes() bool { return w.Harm >= leastHarm && w.Lead >= leastLead && w.Holes == 0 }

// A place picks the steps that one fault could lie on.
type place func(seam.Step) bool

// meets returns the TTL by which a flow has crossed the place, or 0 if it does not.
func (p place) meets(f *flow) int {
	for _, l := range f.legs {
		if p(l.Step) {
			return l.farTTL()
		}
	}
	return 0
}

// Weigh counts only flows that have been traced since the claim was frozen. The globals may be nil.
func (t *Test) Weigh(g *seam.Globals) Weight {
	flows := slices.DeleteFunc(slices.Clone(t.flows), func(f *flow) bool { return f.Traced < t.frozen })
	at, h, harm := t.claim.bestFit(flows)
	return Weight{Harm: harm, Lead: t.claim.lead(flows, at, h, g), Holes: t.claim.doubtfulHoles(flows)}
}

// bestFit returns the part of the claim, and the fault there, that best explain its flows.
func (c *Claim) bestFit(flows []*flow) (at place, best fault, harm float64) {
	places := []place{c.lists}
	for _, l := range c.Links {
		places = append(places, func(s seam.Step) bool { return s.Near == l.Near && s.Far == l.Far })
	}
	harm = math.Inf(-1)
	each := make([]float64, len(flows))
	for _, h := range c.faults() {
		for i, f := range flows {
			each[i] = h.evidence(f.arms[0].count, 0)
		}
		for _, p := range places {
			sum := 0.0
			if h.share < evenShare {
				sum = -unevenCost
			}
			for i, f := range flows {
				if p.meets(f) > 0 {
					sum += each[i]
				}
			}
			if sum > harm {
				at, best, harm = p, h, sum
			}
		}
	}
	return at, best, harm
}
