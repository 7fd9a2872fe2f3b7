package gate

import "math"

const (
	// background is the most that a well path is taken to lose.
	background = 0.005
	// A fault is taken to hit from leastRate to mostRate of a flow's probes, which keeps every log finite.
	leastRate, mostRate = 0.01, 0.97
	// One flow in a hundred has a sick end, and loses over heavier times what the fault would take. It then shows nothing.
	sickChance, heavier = 0.01, 4
)

// A fault hits so many of the probes, on a share of the flows that cross it.
type fault struct{ rate, share float64 }

// evenShare leaves room for a few flows that no longer go as they were traced.
const evenShare = 0.98

// faults returns those that would cause the claim's harm: on all its flows, or more heavily on some.
func (c *Claim) faults() (all []fault) {
	size := max(leastRate, c.Loss)
	if c.Delay > 0 {
		size = mostRate
	}
	for _, share := range []float64{evenShare, 0.5, 0.2} {
		all = append(all, fault{min(mostRate, size/share), share})
	}
	return all
}

// evidence is that, in nats, of an arm's meeting the fault. One that does not may meet its like elsewhere, by the given chance.
func (h fault) evidence(c count, elsewhere float64) float64 {
	if c.sent == 0 {
		return 0
	}
	hit, sick := c.against(h.rate+background), math.Inf(-1)
	if rate := c.bad / c.sent; rate > heavier*h.rate {
		sick = math.Log(sickChance) + c.against(min(mostRate, rate))
	}
	byChance := func(p float64) float64 { return either(either(math.Log(p)+hit, math.Log1p(-p)), sick) }
	return byChance(h.share) - byChance(elsewhere*h.share)
}

// against is the evidence for a rate, against the background.
func (c count) against(rate float64) float64 {
	return c.bad*math.Log(rate/background) + (c.sent-c.bad)*math.Log((1-rate)/(1-background))
}

// either adds two likelihoods that are given as logs.
func either(a, b float64) float64 { return max(a, b) + math.Log1p(math.Exp(-math.Abs(a-b))) }
