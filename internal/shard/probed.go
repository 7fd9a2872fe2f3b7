package shard

import (
	"iter"
	"net/netip"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// recentEnough ends the search for a newer probe.
const recentEnough = 5 * time.Second

// lastProbed returns, to within recentEnough, when a probe was last seen to cross the link, or 0.
// With one end unset, it takes any link at the other. So it does with both the same.
func (s *Shard) lastProbed(near, far netip.Addr, live bool) (at clock.Time, exact bool) {
	witnesses, exact := s.witnesses(near, far)
	return s.newestThrough(witnesses, live), exact
}

func (s *Shard) newestThrough(witnesses iter.Seq[topo.FlowID], live bool) clock.Time {
	var newest tally.Second
	for id := range witnesses {
		if live && s.topo.Flows[id].Recorded {
			continue
		}
		if newest = s.lastThrough(id, newest); s.tally.Now.Sub(newest.Time()) < recentEnough {
			break
		}
	}
	return newest.Time()
}

// lastThrough returns when one of the flow's probes last reached its end, if that is later than known.
// A probe that was lost may have died before any place on its path, and a loose one has no path.
func (s *Shard) lastThrough(id topo.FlowID, known tally.Second) tally.Second {
	if int(id) >= len(s.tally.Flows) || s.topo.Flows[id].Loose {
		return known
	}
	f, line := &s.tally.Flows[id], s.tally.Timeline()
	for i := line.Len() - 1; i >= 0 && f.Newest > known && line.Start(i+1) > known; i-- {
		switch c := line.Cell(f, i); {
		case c.Sent == c.Lost-c.Back:
		case c.Lost == c.Back:
			return max(known, min(f.Newest, line.Start(i+1)-1))
		default:
			return max(known, line.Start(i))
		}
	}
	return known
}

// witnesses takes near for another address of its router only if no link is known to start at it:
// two routers may pass for one because their links end at the same address.
func (s *Shard) witnesses(near, far netip.Addr) (flows iter.Seq[topo.FlowID], isExact bool) {
	if near == far {
		return flowsIn(s.flowsThrough(near)), false
	}
	var exact []*roaring.Bitmap
	for _, id := range s.linksInto(far) {
		if from := s.topo.Links[id].Near; from != 0 && s.topo.Addr(from) == near {
			exact = append(exact, s.topo.Union(s.topo.LinkFlows(id)))
		}
	}
	if exact == nil {
		return s.selected(api.Query{Near: near, Far: far}), false
	}
	return flowsIn(roaring.FastOr(exact...)), true
}
