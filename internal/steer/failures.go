package steer

import (
	"maps"
	"net/netip"

	"hopscope/internal/model/clock"
)

// route is a prefix by one egress.
type route struct {
	prefix netip.Prefix
	egress string
}

// failure is a move that ended for its new way's loss.
type failure struct {
	move
	ended clock.Time
	// misled is set if the egress's own probes passed meanwhile.
	misled bool
}

// recent reports whether the egress's probes may still hold that loss.
func (f *failure) recent(now clock.Time) bool { return now.Sub(f.ended) < failedFor }

// failures has those that still keep a prefix off an egress.
type failures map[route]*failure

func (all failures) forget(now clock.Time, r *reading) {
	for key, f := range all {
		// An egress's few probes may show a fault some seconds after the traffic's many.
		if d := r.byPrefix[key.prefix]; d != nil && f.recent(now) && lossy(d.way(key.egress).pooled) {
			f.misled = false
		}
	}
	maps.DeleteFunc(all, func(_ route, f *failure) bool { return !f.recent(now) && (!f.misled || now.Sub(f.ended) >= misledFor) })
}

// misleading finds the next hops that have misled several prefixes, and more than they still carry. A mistyped one is such a case.
func (c *Controller) misleading() map[netip.Addr]bool {
	misled, carried := map[netip.Addr]int{}, map[netip.Addr]int{}
	for key, f := range c.failures {
		if f.misled {
			misled[c.config.nextHop(key.egress, key.prefix)]++
		}
	}
	for prefix, m := range c.moves {
		carried[c.config.nextHop(m.to, prefix)]++
	}
	hops := map[netip.Addr]bool{}
	for hop, n := range misled {
		hops[hop] = n >= fewestWitnesses && n > carried[hop]
	}
	return hops
}

// mayTake reports whether a prefix whose traffic has this loss may be sent by an egress.
func (c *Controller) mayTake(to route, loss count, misleading map[netip.Addr]bool) bool {
	hop, f := c.config.nextHop(to.egress, to.prefix), c.failures[to]
	if !hop.IsValid() || misleading[hop] {
		return false
	}
	// A dead way is worse than one that has just failed, and answers again.
	return f == nil || !f.misled && loss.rate() >= deadLoss
}
