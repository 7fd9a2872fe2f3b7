package steer

import (
	"time"

	"hopscope/internal/model/clock"
)

// tracesLag is how long a prefix's traces may still tell of a move that was this controller's.
const tracesLag = 3 * time.Minute

// noteFailovers learns where the router now sends what it sent by an egress, from the prefixes that it has moved by itself.
// The moved ones cannot show that, and the new choice may have no next hop here.
func (c *Controller) noteFailovers(now clock.Time, r *reading) {
	stillUsed, left := map[string]bool{}, map[pair]int{}
	for _, d := range r.all {
		f, flapped := c.flaps[d.Prefix]
		if c.moves[d.Prefix] != nil || c.held[d.Prefix] != "" || flapped && now.Sub(f.last) < takesEffectIn {
			continue
		}
		stillUsed[d.InUse] = true
		if d.MovedFrom != "" && (!flapped || now.Sub(f.last) > tracesLag) {
			key := pair{d.MovedFrom, d.InUse}
			// One prefix may only have got a route of its own.
			if left[key]++; left[key] == fewestWitnesses {
				c.failedOver[key.from] = key.to
			}
		}
	}
	for egress := range stillUsed {
		delete(c.failedOver, egress)
	}
}
