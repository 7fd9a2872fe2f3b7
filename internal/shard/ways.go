package shard

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// countedRate is the most probes a second that one flow counts for. Suspicion sends more down the worst, which would overstate the loss.
const countedRate = 3

// waySum adds up the flows of one way to one prefix.
type waySum struct {
	api.Way
	timed float32
}

// prefixSum adds up a site's flows to one prefix. Those that go as traffic does are under nil.
type prefixSum struct {
	ways     map[*egress]*waySum
	last     topo.AddrID
	newest   *topo.Flow
	newestID topo.FlowID
	// byEgress is set if one probes the prefix, even one that is astray.
	byEgress bool
}

// siteWays reads the flows of one site, so its cost does not grow with the list or the fleet. It returns nil if that has no egress here.
func (s *Shard) siteWays(q *Question) *api.SiteWays {
	site := s.topo.FindSite(q.Query.Site)
	all := s.egresses()
	ways := &api.SiteWays{Site: q.Query.Site, AsOf: s.tally.Now}
	for _, e := range all.of(site) {
		ways.Egresses = append(ways.Egresses, e.name)
		if e.leavesBy != nil {
			ways.Astray = append(ways.Astray, e.name)
		}
	}
	if ways.Egresses == nil {
		return nil
	}
	sums := all.sumByPrefix(site, q)
	for prefix, sum := range sums {
		if !sum.byEgress && !s.liesInProbed(prefix, sums) {
			continue
		}
		row := api.PrefixWays{Prefix: prefix, By: map[string]api.Way{}}
		for e, way := range sum.ways {
			if e == nil {
				row.Traffic = way.rounded()
			} else {
				row.By[e.name] = way.rounded()
			}
		}
		if sum.last != 0 {
			row.LastRouter = s.topo.Addr(s.topo.Addrs[sum.last].Home)
		}
		if sum.newest != nil {
			row.InUse = all.takenBy(sum.newest)
			row.MovedFrom, row.MovedAt = all.lastMove(sum.newestID, row.InUse)
		}
		ways.Prefixes = append(ways.Prefixes, row)
	}
	return ways
}

// liesInProbed reports whether a route to some prefix that an egress probes would carry this one.
func (s *Shard) liesInProbed(prefix netip.Prefix, sums map[netip.Prefix]*prefixSum) bool {
	if s.lists.prefixes == nil {
		return false
	}
	for outer := range s.lists.prefixes.Supernets(prefix) {
		if sum := sums[outer]; sum != nil && sum.byEgress {
			return true
		}
	}
	return false
}

func (all egresses) sumByPrefix(site topo.SiteID, q *Question) map[netip.Prefix]*prefixSum {
	faults := map[topo.LinkID][]string{}
	for i, place := range q.Places {
		for _, link := range all.linksOf(place) {
			faults[link] = append(faults[link], q.IDs[i])
		}
	}
	line := all.tally.Timeline()
	sums := map[netip.Prefix]*prefixSum{}
	for _, id := range all.topo.SiteList(site) {
		flow, counts := &all.topo.Flows[id], &all.tally.Flows[id]
		// A flow that was never answered may only have met a filter.
		if !all.live(flow) || flow.Reflects || counts.Peer || !counts.Answered {
			continue
		}
		for _, prefix := range all.lists.standsFor(flow.Tuple.Dst.Addr()) {
			if sums[prefix] == nil {
				sums[prefix] = &prefixSum{ways: map[*egress]*waySum{}}
			}
			if way := all.note(sums[prefix], id); way != nil {
				way.count(line, counts)
				for _, link := range flow.Path.Links() {
					way.Crosses = append(way.Crosses, faults[link]...)
				}
			}
		}
	}
	return sums
}

// note takes in a flow's path, and returns the way that its probes count for, or nil if they speak for none.
func (all egresses) note(sum *prefixSum, id topo.FlowID) *waySum {
	flow := &all.topo.Flows[id]
	by := all.byAgent[flow.Agent]
	sum.byEgress = sum.byEgress || by != nil
	if by != nil && by.leavesBy != nil {
		return nil
	}
	sum.last = cmp.Or(sum.last, all.topo.Dests[flow.Dest].Last)
	if by == nil && flow.Traced > sum.traced() {
		sum.newest, sum.newestID = flow, id
	}
	if sum.ways[by] == nil {
		sum.ways[by] = new(waySum)
	}
	if by != nil && by.fallsThrough(all.firstHops(flow)) {
		sum.ways[by].NoRoute = true
		return nil
	}
	return sum.ways[by]
}

// lastMove finds the egress that a flow took before the one in use. It goes by traces, so a route that a router refused is no move.
func (all egresses) lastMove(id topo.FlowID, inUse string) (from string, at clock.Time) {
	if inUse == "" {
		return "", 0
	}
	past := all.tally.Pasts[id]
	at = past.Until
	for _, stint := range slices.Backward(past.Stints) {
		earlier := all.topo.Flows[id]
		earlier.Path = topo.Path{}
		earlier.Path.Len = uint8(copy(earlier.Path.Link[:], stint.Links))
		var ttl uint8
		for i, link := range earlier.Path.Links() {
			ttl += 1 + all.topo.Links[link].Hidden
			earlier.Path.TTL[i] = ttl
		}
		if from = all.takenBy(&earlier); from != "" && from != inUse && !stint.Partial {
			return from, at
		}
		at = stint.From
	}
	return "", 0
}

func (p *prefixSum) traced() clock.Time {
	if p.newest == nil {
		return 0
	}
	return p.newest.Traced
}

func (w *waySum) count(line tally.Timeline, counts *tally.Flow) {
	end, younger := line.Len(), 0
	var answered bool
	for i, age := range api.WindowEnds {
		start := line.Bin(line.Now - tally.Second(age))
		var sent, lost float32
		for bin := start; bin < end; bin++ {
			cell := line.Cell(counts, bin)
			sent += float32(cell.Sent)
			lost += float32(cell.Lost)
		}
		scale := min(1, float32(countedRate*(age-younger))/max(sent, 1))
		w.Sent[i] += scale * sent
		w.Lost[i] += scale * lost
		answered = answered || lost < sent
		end, younger = start, age
	}
	if answered && counts.Delay.Samples > 0 {
		w.RTTMs += float32(roundTrip(&counts.Delay))
		w.timed++
	}
}

func (w *waySum) rounded() api.Way {
	hundredths := func(x float32) float32 { return float32(math.Round(100*float64(x)) / 100) }
	way := w.Way
	for i := range api.Windows {
		way.Sent[i] = hundredths(way.Sent[i])
		way.Lost[i] = hundredths(way.Lost[i])
	}
	way.RTTMs = hundredths(way.RTTMs / max(w.timed, 1))
	slices.Sort(way.Crosses)
	way.Crosses = slices.Compact(way.Crosses)
	return way
}

// standsFor returns every watched prefix that is probed at a destination, or else the one around it.
func (l *Lists) standsFor(dest netip.Addr) (all []netip.Prefix) {
	for _, t := range l.probedAt(dest) {
		all = append(all, t.Prefix.Masked())
	}
	if all == nil {
		return []netip.Prefix{l.Around(dest)}
	}
	slices.SortFunc(all, netip.Prefix.Compare)
	return slices.Compact(all)
}

// InsideAt counts the other prefixes within one that have traffic from a site, and adds up their shares of it.
func (l *Lists) InsideAt(site string, outer netip.Prefix) (prefixes int, share float64) {
	if l.prefixes == nil {
		return 0, 0
	}
	for inner := range l.prefixes.Subnets(outer) {
		if inner == outer {
			continue
		}
		if part, _ := l.ShareAt(site, inner); part > 0 {
			prefixes++
			share += part
		}
	}
	return prefixes, share
}
