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
	for router, all := range crossings {
		slices.Sort(all)
		v.muted[router] = lateByItself(all, v.Excess)
	}
	for _, w := range v.byID {
		w.hops = slices.DeleteFunc(w.hops, func(h hopCount) bool { return v.muted[h.router] })
	}
}

// lateByItself reports whether the middle half of a router's sorted delays, as shares of their flows', lies apart from all that crossings could give.
// A flow or a reply may cross a slow link twice.
func lateByItself(shares []float64, excess time.Duration) bool {
	const fewest, jitter = 3, 2 * time.Millisecond
	if len(shares) < fewest {
		return false
	}
	low, high := shares[len(shares)/4], shares[len(shares)-1-len(shares)/4]
	return !slices.ContainsFunc([]float64{0, 0.5, 1, 2}, func(whole float64) bool {
		slack := max(0.1, 0.1*whole, float64(jitter)/float64(excess))
		return low <= whole+slack && high >= whole-slack
	})
}
