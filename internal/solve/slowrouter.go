package solve

import (
	"net/netip"
	"slices"
	"time"
)

// A router makes its own replies on a slow path, whose delay may have grown or shrunk since they were timed.
// A link's delay comes to a reply in whole crossings. Replies that are late by any other amount say nothing of where it lies.

// muteSlowRouters drops the replies of the routers that are mostly late by an amount that their flows' delay cannot make.
func (v *view) muteSlowRouters() {
	if v.Symptom != delay {
		return
	}
	crossings := map[netip.Addr][]float64{}
	for _, w := range v.panel {
		for _, h := range w.hops {
			if own := w.Arms[0]; own.TTL == 0 && own.Late > v.Excess/3 {
				crossings[h.router] = append(crossings[h.router], float64(h.arm.Late)/float64(own.Late))
			}
		}
	}
	v.muted = map[netip.Addr]bool{}
	for _, all := range crossings {
		slices.Sort(all)
	}
	// A flow or a reply may cross a slow link twice. But then so do the replies of the routers near it.
	wholes := []float64{0, 1}
	for _, whole := range []float64{0.5, 2} {
		routers := 0
		for _, all := range crossings {
			routers += int(oneIf(len(all) >= fewestTimed && lateBy(whole, all, v.Excess)))
		}
		if routers > 1 {
			wholes = append(wholes, whole)
		}
	}
	for router, all := range crossings {
		// One flow's reply may be later than the flow by its own way back. No way back makes it late by a part of a crossing.
		telling := len(all) > 1 || all[0] < 1
		v.muted[router] = telling && !slices.ContainsFunc(wholes, func(whole float64) bool { return lateBy(whole, all, v.Excess) })
	}
	for _, w := range v.byID {
		w.hops = slices.DeleteFunc(w.hops, func(h hopCount) bool { return v.muted[h.router] })
	}
}

// fewestTimed is on how many flows a router's replies must be timed to speak for another router.
const fewestTimed = 3

// lateBy reports whether the middle half of a router's sorted delays, as shares of their flows', comes close to a share.
func lateBy(share float64, shares []float64, excess time.Duration) bool {
	const jitter = 2 * time.Millisecond
	slack := max(0.1, 0.1*share, float64(jitter)/float64(excess))
	return shares[len(shares)/4] <= share+slack && shares[len(shares)-1-len(shares)/4] >= share-slack
}
