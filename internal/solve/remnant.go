package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// A link's loss may narrow to a few of its flows, as when all but one member of a bundle recover.
// The panel's sum would drown them, so a repair is also checked flow by flow.

const (
	// sweptFlows is how many flows must have had the chance to show such loss. It misses a tenth of them about once in 500 times.
	sweptFlows = 60
	// A flow that goes on suffering is taken to lose what the link did, up to mostRemnant.
	mostRemnant = 0.25
)

// remnant is lessened if flows to several targets have gone on losing much since a time, and eased while that is still open.
// Doubt falls from 1 to 0 as the calm lasts, since probes may be scarce. Beside another fault such flows may be its echo.
func (v *view) remnant(since clock.Time, doubt float64) recovery {
	if v.Worst == 0 || slices.ContainsFunc(v.faults, func(t *trial) bool { return t != v.trial && t.Finding.placed() }) {
		return repaired
	}
	since = since.Add(time.Second) // The first second may hold the end of the fault.
	rate := min(v.Worst, mostRemnant)
	var targets []netip.Addr
	var swept, open, live float64
	need := make(map[*witness]float64, len(v.panel))
	for _, w := range v.panel {
		c := w.since(since)
		missed, hurt := math.Pow(1-v.Worst, c.N), c.versus(v.over(rate), v.over(rate/8))
		swept, live, need[w] = swept+1-missed, live+oneIf(c.N > 0), missed
		if hurt >= v.Margin {
			targets = including(targets, w.Flow.Tuple.Dst)
		} else if hurt > 0 {
			open, need[w] = open+hurt, 1+hurt
		}
	}
	switch {
	case len(targets) > 1:
		return lessened
	case v.Worst < heavy:
		return repaired // So little loss on so few flows is background.
	}
	// Probes go to the head of the panel: first the flows that have lost some, then those that have had fewest.
	slices.SortStableFunc(v.panel, func(a, b *witness) int { return cmp.Compare(need[b], need[a]) })
	if doubt > 0 && (open >= v.Bracket || swept < min(sweptFlows, live*2/3)*min(1, 2*doubt)) {
		return eased
	}
	return repaired
}
