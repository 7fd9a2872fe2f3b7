package solve

import (
	"math"
	"slices"
)

// shareOnwardReplies bounds what the lost replies of several routers say for best, against a later rival on the same flows.
// If the first router between the two sends its replies on through r, so do the others, and their losses are one piece of evidence.
// Where ways back differ in length, hop counts show only a share of the replies that go on. The hop with the least share sets the bound.
// See journal/wrong-verdicts-on-fresh-networks.md.
func (v *view) shareOnwardReplies(r, best *rival) {
	start, end := slices.Min(best.offsets), slices.Min(r.offsets)
	onward := make([]count, max(0, end-start))
	var lossy []int
	for _, c := range r.on {
		for _, h := range c.hops {
			i := h.ttl - c.anchor - start
			if i < 0 || i >= len(onward) || h.N == 0 {
				continue
			}
			onward[i].add(count{1, oneIf(v.goesOn(h.ttl, h.reach, c))}, 1)
			if h.K > 0 {
				lossy = including(lossy, h.hearing)
			}
		}
	}
	if len(lossy) < 2 {
		return // One router's replies are weighed site by site, which is sharper.
	}
	least := 1.0
	for _, c := range onward {
		if c.N > 0 {
			least = min(least, c.rate())
		}
	}
	// A small share may be a few sites that do differ from the rest, so it counts squared.
	r.hops = max(r.hops, best.hops+2*math.Log(least))
}
