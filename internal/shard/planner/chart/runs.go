package chart

import (
	"math"

	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

// A hole with another after it has no next hop to name its router. It is filled
// only from flows that were asked there between the same two addresses.
const (
	// longestRun is how far on the second of those may be.
	longestRun = 3
	// nobody stands as the router of flows that were asked in vain.
	nobody topo.AddrID = math.MaxUint32
)

// ahead returns how many hops past ttl the path next has an address, or 0 if that is too far.
func (l *layout) ahead(ttl int) int {
	for n := 1; n <= longestRun && ttl+n < l.end; n++ {
		if l.addrs[ttl+n] != 0 {
			return n
		}
	}
	return 0
}

// runTo returns the flow's approach to ttl from some hops back, narrowed to the end of the holes after it.
func (l *layout) runTo(ttl, hops, ahead int) (approach, bool) {
	a, ok := l.approach(ttl, hops)
	a.Next, a.Ahead, a.Egress = l.addrs[ttl+ahead], uint8(ahead), l.egress
	return a, ok
}

// learnRun takes a hop that was asked, and is followed by a hole.
func (c *Chart) learnRun(l *layout, ttl int, answered bool) {
	ahead := l.ahead(ttl)
	for hops := 1; ahead > 0 && hops <= min(reach, ttl); hops++ {
		if a, ok := l.runTo(ttl, hops, ahead); ok {
			if !answered {
				a.Router = nobody
			}
			c.teach(a, precedent{witness(l.Flow), l.addrs[ttl]})
		}
	}
}

func (c *Chart) fillRun(notes []plan.Note, l *layout, ttl int) []plan.Note {
	ahead := l.ahead(ttl)
	for hops := 1; ahead > 0 && hops <= min(reach, ttl); hops++ {
		a, ok := l.runTo(ttl, hops, ahead)
		if !ok {
			continue
		}
		p := c.Precedents.get(a)
		if p.contested() {
			break
		}
		if p.count() < farWitnesses {
			continue
		}
		// A silent router beside it would leave about as many unanswered as were answered.
		if a.Router = nobody; 8*c.Precedents.get(a).count() > p.count() {
			break
		}
		return append(notes, c.filled(l, ttl, hops, ahead, p.Addr))
	}
	return notes
}
