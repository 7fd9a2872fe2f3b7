package shard

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"github.com/gaissmai/bart"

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
	trips roundTrips
}

// prefixSum adds up a site's flows to one prefix. Those that go as traffic does are under nil.
type prefixSum struct {
	ways     map[*egress]*waySum
	last     topo.AddrID
	newest   *topo.Flow
	newestID topo.FlowID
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
	for prefix, sum := range all.sumByPrefix(site, q) {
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

// sumByPrefix covers the prefixes that an egress probes, even one that is astray, and those that a route to them would carry.
// Most of a site's flows go to others, and controllers ask every second, so each destination is looked up once.
func (all egresses) sumByPrefix(site topo.SiteID, q *Question) map[netip.Prefix]*prefixSum {
	var faulty bitset.BitSet
	faults := map[topo.LinkID][]string{}
	for i, place := range q.Places {
		for _, link := range all.linksOf(place) {
			faults[link] = append(faults[link], q.IDs[i])
			faulty.Set(uint(link))
		}
	}
	line, flows := all.tally.Timeline(), all.answeredFlows(site)
	sums, byDest := all.sumsFor(flows)
	for _, id := range flows {
		flow := &all.topo.Flows[id]
		for _, sum := range byDest[flow.Dest] {
			way := all.note(sum, id)
			if way == nil {
				continue
			}
			way.count(line, &all.tally.Flows[id])
			for _, link := range flow.Path.Links() {
				if faulty.Test(uint(link)) {
					way.Crosses = append(way.Crosses, faults[link]...)
				}
			}
		}
	}
	return sums
}

// answeredFlows lists a site's live flows to targets. One that was never answered may only have met a filter.
func (s *Shard) answeredFlows(site topo.SiteID) (flows []topo.FlowID) {
	for ids := range slices.Chunk(s.topo.SiteList(site), warmAhead) {
		s.warm(ids)
		for _, id := range ids {
			flow, counts := &s.topo.Flows[id], &s.tally.Flows[id]
			if counts.Answered && !counts.Peer && !flow.Reflects && s.live(flow) {
				flows = append(flows, id)
			}
		}
	}
	return flows
}

// sumsFor makes an empty sum for each prefix to be covered, and says which of them each destination counts for.
func (all egresses) sumsFor(flows []topo.FlowID) (map[netip.Prefix]*prefixSum, map[topo.DestID][]*prefixSum) {
	var seen, bound bitset.BitSet
	for _, id := range flows {
		flow := &all.topo.Flows[id]
		if seen.Set(uint(flow.Dest)); all.byAgent[flow.Agent] != nil {
			bound.Set(uint(flow.Dest))
		}
	}
	standsFor := func(dest uint) []netip.Prefix { return all.lists.standsFor(all.topo.Dests[dest].IP.Addr()) }
	var probed bart.Lite
	for dest := range bound.EachSet() {
		for _, prefix := range standsFor(dest) {
			probed.Insert(prefix)
		}
	}
	sums, byDest := map[netip.Prefix]*prefixSum{}, map[topo.DestID][]*prefixSum{}
	for dest := range seen.EachSet() {
		for _, prefix := range standsFor(dest) {
			if !probed.LookupPrefix(prefix) {
				continue
			}
			if sums[prefix] == nil {
				sums[prefix] = &prefixSum{ways: map[*egress]*waySum{}}
			}
			byDest[topo.DestID(dest)] = append(byDest[topo.DestID(dest)], sums[prefix])
		}
	}
	return sums, byDest
}

// note takes in a flow's path, and returns the way that its probes count for, or nil if they speak for none.
func (all egresses) note(sum *prefixSum, id topo.FlowID) *waySum {
	flow := &all.topo.Flows[id]
	by := all.byAgent[flow.Agent]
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
	answeredIn := api.Windows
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
		if lost < sent {
			answeredIn = min(answeredIn, i)
		}
		end, younger = start, age
	}
	if answeredIn < api.Windows && counts.Delay.Samples > 0 {
		w.trips.add(answeredIn, &counts.Delay)
	}
}

func (w *waySum) rounded() api.Way {
	hundredths := func(x float32) float32 { return float32(math.Round(100*float64(x)) / 100) }
	way := w.Way
	for i := range api.Windows {
		way.Sent[i] = hundredths(way.Sent[i])
		way.Lost[i] = hundredths(way.Lost[i])
	}
	way.RTTMs = hundredths(w.trips.mean())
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
