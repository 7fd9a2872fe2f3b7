package solve

import (
	"math"
	"slices"
)

// A fault hurts a share of the flows that cross it, each at one rate. A cell is one such pair.
// Any flow may also suffer for another reason, at any rate, which bounds what one flow can prove.
var (
	rates = [...]float64{0.008, 0.015, 0.03, 0.06, 0.12, 0.25, 0.5, 0.8, 0.99}
	// otherCauses are the chances that something else hurts a flow at each rate. Many paths lose a little as a matter of course.
	otherCauses = [len(rates)]float64{0.1, 0.015, 0.008, 0.005, 0.005, 0.005, 0.005, 0.005, 0.005}
	shares      = [...]float64{0.95, 0.5, 0.25, 0.12}
)

const (
	cells = len(rates) * len(shares)
	// twice is the chance that a flow's replies cross the fault too.
	twice = 0.15
	// unevenCost favours a fault that hurts all its flows, as most do.
	unevenCost = 2
	// hopWeight is the most that one router's missing replies prove, since it may be short of replies.
	hopWeight = 4.5
)

// count is some probes, and the bad ones among them.
type count struct{ N, K float64 }

func (c *count) add(o count, weight float64) { c.N, c.K = c.N+weight*o.N, c.K+weight*o.K }

func (c count) rate() float64 { return c.K / max(c.N, 1e-9) }

// versus is the evidence that probes go bad at rate p, against q.
func (c count) versus(p, q float64) float64 {
	p, q = min(p, 0.995), min(q, 0.995)
	if c.K == 0 && min(p, q) > 0 {
		return c.N * math.Log((1-p)/(1-q)) // Most counts have no loss, and a logarithm is dear.
	}
	return c.K*math.Log(p/q) + (c.N-c.K)*math.Log((1-p)/(1-q))
}

// chance is the log-likelihood of the count at a rate.
func (c count) chance(p float64) float64 {
	if p = min(p, 0.995); c.N == 0 {
		return 0
	}
	return c.K*math.Log(p) + (c.N-c.K)*math.Log(1-p)
}

// gains is the evidence for each cell, against no fault.
type gains [cells]float64

func (g *gains) add(o *gains) {
	// The compiler unrolls no loop, and looks run this one more than any other.
	for i := 0; i < len(g); i += 4 {
		g[i] += o[i]
		g[i+1] += o[i+1]
		g[i+2] += o[i+2]
		g[i+3] += o[i+3]
	}
}

// best returns the likeliest cell, and its evidence.
func (g *gains) best() (cell int, gain float64) {
	gain = math.Inf(-1)
	for i, x := range g {
		if !isEven(i) {
			x -= unevenCost
		}
		if x > gain {
			cell, gain = i, x
		}
	}
	return cell, gain
}

// even returns the evidence for a fault that hurts all flows.
func (g *gains) even() float64 {
	most := g[0]
	for _, x := range g[:len(rates)] {
		most = max(most, x)
	}
	return most
}

// evenness is the evidence for that, against a fault that spares some.
func (g *gains) evenness() float64 { return g.even() - slices.Max(g[len(rates):]) }

func (g *gains) evenOnly() {
	for i := len(rates); i < cells; i++ {
		g[i] = math.Inf(-1)
	}
}

func isEven(cell int) bool { return cell < len(rates) }

// odds weighs counts over one background rate.
type odds struct {
	base      float64
	bad, good [len(rates)]float64
	known     map[flowCount]*flowOdds
}

// A flowCount is a count's bits, and whether its flow is a seed. Maps are slow with keys that hold floats.
type flowCount [3]uint64

// flowOdds holds, for each cell, a flow's evidence and the chance that it is among those hurt.
type flowOdds struct{ gain, suffers gains }

func newOdds(base float64) *odds {
	o := &odds{base: base, known: map[flowCount]*flowOdds{}}
	for i, q := range rates {
		o.bad[i], o.good[i] = math.Log(o.over(q)/base), math.Log(1-q)
	}
	return o
}

// over returns the rate of bad probes where a fault adds p.
func (o *odds) over(p float64) float64 { return o.base + p*(1-o.base) }

// ratios returns the likelihood of the count at each rate and at none, on one scale whose log it returns too.
func (o *odds) ratios(c count) (at [len(rates)]float64, none, scale float64) {
	for i := range at {
		at[i] = c.K*o.bad[i] + (c.N-c.K)*o.good[i]
		scale = max(scale, at[i])
	}
	for i := range at {
		at[i] = math.Exp(at[i] - scale)
	}
	return at, math.Exp(-scale), scale
}

// flow weighs one flow's probes. A seed was picked for a bad probe, so it is likelier to be among those hurt.
func (o *odds) flow(c count, seed bool) *flowOdds {
	key := flowCount{math.Float64bits(c.N), math.Float64bits(c.K), uint64(oneIf(seed))}
	if known := o.known[key]; known != nil {
		return known
	}
	at, none, _ := o.ratios(c)
	var higher, chance [len(rates) + 1]float64
	for i := len(rates) - 1; i >= 0; i-- {
		higher[i], chance[i] = higher[i+1]+otherCauses[i]*at[i], chance[i+1]+otherCauses[i]
	}
	spared, out := (1-chance[0])*none+higher[0], new(flowOdds)
	for i, q := range rates {
		hurt := (1-twice-chance[i+1])*at[i] + twice*at[min(i+1, len(rates)-1)] + higher[i+1]
		for j, share := range shares {
			if seed {
				share = min(shares[0], share*o.over(q)/(share*o.over(q)+(1-share)*o.base))
			}
			either := share*hurt + (1-share)*spared
			out.gain[j*len(rates)+i], out.suffers[j*len(rates)+i] = math.Log(either/spared), share*hurt/either
		}
	}
	o.known[key] = out
	return out
}

// contrast is the evidence that one flow suffers more than the rest, or with a sign of -1, less.
// If they could as well have swapped roles, its exponential has a mean of 1, whatever else is broken.
func (o *odds) contrast(cell int, sign float64, odd count, rest ...count) float64 {
	n := odd.N
	for _, c := range rest {
		n = min(n, c.N)
	}
	if n == 0 {
		return 0
	}
	gain := func(c count) float64 { return sign * o.flow(count{n, c.K * n / c.N}, false).gain[cell] }
	sum := 1.0
	for _, c := range rest {
		sum += math.Exp(gain(c) - gain(odd))
	}
	// The floor lets a few controls suffer for reasons of their own.
	return math.Log(0.1 + 0.9*float64(len(rest)+1)/sum)
}

// either returns the log of the sum of two likelihoods, given their logs.
func either(a, b float64) float64 {
	if a, b = max(a, b), min(a, b); b < a-30 || math.IsInf(b, -1) {
		return a
	}
	return a + math.Log1p(math.Exp(b-a))
}
