package solve

import (
	"math"
	"slices"
)

// shareOnwardReplies bounds what lost replies say for best, against a later rival on the same flows.
// If the first router between the two sends its replies on through r, so do all the others, so their losses are one piece of evidence.
// Where ways back differ in length, hop counts show only a share of the replies that go on. The hop with the least share sets the bound.
func (v *view) shareOnwardReplies(r, best *rival) {
	start, end := slices.Min(best.offsets), slices.Min(r.offsets)
	if end <= start {
		return
	}
	onward := make([]count, end-start)
	for _, c := range r.on {
		for _, h := range c.hops {
			if i := h.ttl - c.anchor - start; i >= 0 && i < len(onward) && h.N > 0 {
				onward[i].add(count{1, oneIf(v.goesOn(h.ttl, h.reach, c))}, 1)
			}
		}
	}
	onward = slices.DeleteFunc(onward, func(c count) bool { return c.N == 0 })
	if len(onward) == 0 {
		return
	}
	least := 1.0
	for _, c := range onward {
		least = min(least, c.rate())
	}
	r.hops = max(r.hops, best.hops+2*math.Log(least))
}
