package shard

import (
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// An egress is astray if its probes take another's way, as when its routing rule or its table has gone.

// silentAt reports whether hardly any of its flows is answered at a TTL.
func (e *egress) silentAt(ttl int) bool { return 10*e.seen[ttl][0] > 9*len(e.hops) }

// compare says whether one of e's flows keeps to the other's addresses, as far as those are settled, or leaves them. A hole may hide both.
func (e *egress) compare(hops firstHops, other *egress) (keeps, leaves bool) {
	shares, holed := false, false
	for ttl, addr := range hops[:other.settled] {
		switch {
		case addr != 0:
			shares = shares || ttl > 0
			leaves = leaves || other.seen[ttl][addr] == 0
		case e.silentAt(ttl):
			leaves = leaves || 2*other.seen[ttl][0] < len(other.hops)
		default:
			holed = true
		}
	}
	return shares && !holed && !leaves, leaves
}

// overlap counts the flows of one egress by how they lie to another's way.
type overlap struct {
	alike, apart int
	// These count only flows to destinations that the other probes too. A newcomer was rerouted onto a way that the other already had.
	alikeBeside, apartBeside, newcomers int
}

func (e *egress) overlap(other *egress) (o overlap) {
	// Two egresses that meet one reroute have both traced it within this.
	const together = 10 * time.Second
	theirsSince := map[topo.DestID]clock.Time{}
	for _, f := range other.flows {
		if since, known := theirsSince[f.Dest]; !known || f.Since < since {
			theirsSince[f.Dest] = f.Since
		}
	}
	for i, f := range e.flows {
		since, beside := theirsSince[f.Dest]
		switch keeps, leaves := e.compare(e.hops[i], other); {
		case keeps && beside:
			o.alike++
			o.alikeBeside++
			if f.Rerouted && f.Since.Sub(since) > together {
				o.newcomers++
			}
		case keeps:
			o.alike++
		case leaves && beside:
			o.apart++
			o.apartBeside++
		case leaves:
			o.apart++
		}
	}
	return o
}

// share is that of the flows which keep to the other's way.
func (o overlap) share() float64 {
	if o.alike < fewestEgressFlows {
		return 0
	}
	return float64(o.alike) / float64(o.alike+o.apart)
}

// strays reports whether e's probes take the other's way. A way is the egress's that had it first, or that keeps to it while the other spreads.
// Where two have always taken one way, no trace says whose it is, and both stray.
func (e *egress) strays(other *egress) bool {
	const notable, clearlyLess, clearlyMore = 0.1, 0.7, 4
	own, theirs := e.overlap(other), other.overlap(e)
	switch {
	case own.share() < notable:
		return false
	case other.moved() && !e.moved(), theirs.newcomers >= clearlyMore*max(own.newcomers, 1):
		return false
	case theirs.share() < notable:
		// The other may only have more destinations than e.
		return theirs.apartBeside < clearlyMore*max(theirs.alikeBeside, 1)
	}
	return theirs.share() >= clearlyLess*own.share()
}

// shareADoor reports whether two egresses that pass the same routers are shown to enter the first by one link.
// Two links may lead to silent routers, or to one that answers both from one address. Only their round trips then differ.
func (s *Shard) shareADoor(a, b *egress) bool {
	door := 1
	for ; door < exitHops-1; door++ {
		if !slices.ContainsFunc(a.hops, func(hops firstHops) bool { home, _ := s.side(a.flows[0], hops[door]); return home }) {
			break
		}
	}
	if a.silentAt(door) || b.silentAt(door) {
		return false
	}
	// Replies to another address may come home by another way.
	oneSource := slices.ContainsFunc(a.flows, func(f *topo.Flow) bool { return f.Tuple.Src == b.flows[0].Tuple.Src })
	own, theirs := a.roundTrips(door), b.roundTrips(door)
	return !oneSource || !slower(own, theirs) && !slower(theirs, own)
}

// roundTrips returns, in order, those that its flows have measured to one of their first hops.
func (e *egress) roundTrips(hop int) (rtts []time.Duration) {
	for _, f := range e.flows {
		if i := f.Path.IndexOfTTL(uint8(hop + 1)); i >= 0 && f.Path.HopRTT(i) > 0 {
			rtts = append(rtts, f.Path.HopRTT(i))
		}
	}
	slices.Sort(rtts)
	return rtts
}

// slower reports whether even the quickest of some sorted round trips is clearly slower than a quarter of the others.
func slower(own, others []time.Duration) bool {
	const margin = 100 * time.Microsecond
	return len(own) >= fewestEgressFlows && len(others) > 0 && own[0] > others[len(others)/4]+margin
}

// moved reports whether most of its flows had another path before.
func (e *egress) moved() bool {
	n := 0
	for _, f := range e.flows {
		if f.Rerouted {
			n++
		}
	}
	return 2*n > len(e.flows)
}

// astray lists the egresses that are not believed.
func (s *Shard) astray() (list []api.StrayEgress) {
	all := s.egresses()
	for site := range topo.SiteID(len(s.topo.Sites)) {
		for _, e := range all.of(site) {
			if e.leavesBy != nil {
				list = append(list, api.StrayEgress{Site: s.topo.Sites[site].Name, Egress: e.name, LeavesBy: e.leavesBy})
			}
		}
	}
	return list
}
