package panel

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

const (
	// A draw spreads its flows by choosing among oversample times as many.
	oversample = 4
	// It looks at no more than leastLooks flows and looksPerFlow for each that is wanted, so its cost is fixed.
	leastLooks, looksPerFlow = 2048, 32
	// A matched draw seeks kin for no more than leastTries flows, and triesPerFlow for each that is wanted.
	leastTries, triesPerFlow = 16, 8
	// mostKin bounds the flows that are looked at around one destination or router.
	mostKin = 512
	// mostDrawn bounds one draw from one shard.
	mostDrawn = 4096
	// drawAhead flows are fetched together. Most draws end soon, and would waste more.
	drawAhead = 8
)

// drawing is the working of one draw. Nothing in it reads what a flow has lost.
type drawing struct {
	*Desk
	order          *seam.Draw
	through, avoid place
	site           topo.SiteID
	agent          topo.AgentID
	dest           topo.DestID
	random         *rand.Rand
	// seen holds the flows that were looked at, and paired those that serve as kin.
	seen, paired map[topo.FlowID]bool
}

// pick is a flow that could be drawn. Lower ranks go first.
type pick struct {
	id, kin topo.FlowID
	rank    int
}

// What a pick's rank suffers for.
const (
	sameSite  = 1
	sameAgent = 2
	crowded   = 4
	sameDest  = 8
	holedKin  = 1 << 20
	idle      = 1 << 21
)

func (d *Desk) draw(t *Trial, order *seam.Draw) {
	w := drawing{
		Desk: d, order: order, through: d.place(order.Through), avoid: d.place(order.Avoid),
		site: d.Map.FindSite(order.Site), agent: d.Map.FindAgent(order.Agent), dest: d.Map.FindDest(order.Dest),
		random: rand.New(rand.NewPCG(uint64(d.Tally.Now), mix(uint64(t.ID), uint64(order.Tag)))), //nolint:gosec // Every copy must draw alike.
		seen:   map[topo.FlowID]bool{}, paired: map[topo.FlowID]bool{},
	}
	if order.Site != "" && w.site == 0 || order.Agent != "" && w.agent == 0 || order.Dest.IsValid() && w.dest == 0 {
		return
	}
	count := min(max(order.Count, 0), mostDrawn)
	picks := w.gather(count)
	w.spread(picks)
	picks = picks[:min(len(picks), count)]
	for i, p := range picks {
		if i%warmAhead == 0 {
			d.warmPicks(picks[i:min(i+warmAhead, len(picks))])
		}
		var group uint32
		if p.kin != 0 {
			d.Groups++
			group = d.Groups
		}
		for _, id := range []topo.FlowID{p.id, p.kin} {
			if id != 0 && d.take(t, id, order.Tag, group, order.Rate) && order.Past > 0 {
				t.News.Counts = d.past(t.News.Counts, id, tally.SecondOf(d.Tally.Now.Add(-order.Past)))
			}
		}
	}
}

func (d *Desk) warmPicks(picks []pick) {
	ids := make([]topo.FlowID, 0, 2*warmAhead)
	for _, p := range picks {
		ids = append(ids, p.id, p.kin)
	}
	d.Map.WarmFlows(ids)
}

func (w *drawing) gather(count int) (picks []pick) {
	looks, tries, sound := leastLooks+looksPerFlow*count, leastTries+triesPerFlow*count, 0
	for id := range w.shuffled(w.candidates()) {
		if looks == 0 || tries == 0 || sound >= oversample*count {
			break
		}
		if w.order.Peer && !w.Tally.Flows[id].Peer || w.seen[id] {
			continue
		}
		w.seen[id], looks = true, looks-1
		from, to, crosses := w.through.crossing(&w.Map.Flows[id])
		if !crosses && len(w.order.Through) > 0 || !w.admits(id) {
			continue
		}
		p := pick{id: id}
		if w.order.Matched {
			tries--
			if p.kin, p.rank = w.kinOf(id, from, to); p.kin == 0 {
				continue
			}
		}
		p.rank += w.idleness(id)
		if p.rank == 0 {
			sound++
		}
		if w.order.Rate > 0 && (w.isCrowded(id) || p.kin != 0 && w.isCrowded(p.kin)) {
			p.rank += crowded
		}
		picks = append(picks, p)
	}
	return picks
}

// isCrowded reports whether other agents must first make way at the flow's target, which takes seconds.
func (w *drawing) isCrowded(id topo.FlowID) bool {
	return w.Planner.Room(w.Map.Flows[id].Tuple.Dst.Addr()) < 2*w.order.Rate
}

// idleness puts last the recorded flows that have had no probes lately.
func (w *drawing) idleness(id topo.FlowID) int {
	if w.Map.Flows[id].Recorded && w.Flows[id].Rate == 0 {
		return idle
	}
	return 0
}

// candidates returns the shortest index that holds every flow which could be drawn.
func (w *drawing) candidates() [][]topo.FlowID {
	var options [][][]topo.FlowID
	if len(w.order.Through) > 0 {
		options = append(options, w.through.lists())
	}
	if w.site != 0 {
		options = append(options, [][]topo.FlowID{w.Map.SiteList(w.site)})
	}
	if w.agent != 0 {
		options = append(options, [][]topo.FlowID{w.agentList(w.agent)})
	}
	if w.dest != 0 {
		options = append(options, [][]topo.FlowID{w.Map.DestFlows(w.dest)})
	}
	if options == nil {
		return w.everyFlow()
	}
	size := func(lists [][]topo.FlowID) (n int) {
		for _, list := range lists {
			n += len(list)
		}
		return n
	}
	return slices.MinFunc(options, func(a, b [][]topo.FlowID) int { return cmp.Compare(size(a), size(b)) })
}

// shuffled yields every entry of the lists once, in an order of which any beginning is an even sample.
func (w *drawing) shuffled(lists [][]topo.FlowID) iter.Seq[topo.FlowID] {
	return func(yield func(topo.FlowID) bool) {
		ends, n := make([]int, len(lists)), 0
		for i, list := range lists {
			n += len(list)
			ends[i] = n
		}
		if n == 0 {
			return
		}
		const golden = 0.6180339887
		stride := int(golden*float64(n)) + 1
		for !coprime(stride, n) {
			stride++
		}
		at := w.random.IntN(n)
		var room [drawAhead]topo.FlowID
		for left := n; left > 0; left -= drawAhead {
			ids := room[:min(left, drawAhead)]
			for j := range ids {
				i := sort.SearchInts(ends, at+1)
				ids[j], at = lists[i][at-ends[i]+len(lists[i])], (at+stride)%n
			}
			w.warm(ids)
			for _, id := range ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// warm fetches what tells whether some flows are probed, and where they go.
func (d *Desk) warm(ids []topo.FlowID) {
	var sum uint32
	for _, id := range ids {
		f := &d.Map.Flows[id]
		sum += uint32(f.Agent) + uint32(f.Path.Link[7]) + uint32(f.Traced) + uint32(f.Tuple.Size) + uint32(d.Tally.Flows[id].Tried)
	}
	runtime.KeepAlive(sum)
}

func coprime(a, b int) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}

// admits checks all but Through.
func (w *drawing) admits(id topo.FlowID) bool {
	f := &w.Map.Flows[id]
	if w.order.Only != evidence.AnyKind && !w.order.Only.Has(new(f.Tuple.Flow())) {
		return false
	}
	return (w.site == 0 || f.Site == w.site) && (w.agent == 0 || f.Agent == w.agent) && (w.dest == 0 || f.Dest == w.dest) &&
		(!w.order.Peer || w.Tally.Flows[id].Peer) && !w.avoid.crossedBy(id) && w.probed(id)
}

// spread puts first the picks that repeat the fewest sites, agents and destinations.
func (w *drawing) spread(picks []pick) {
	byRank := func(a, b pick) int { return cmp.Compare(a.rank, b.rank) }
	slices.SortStableFunc(picks, byRank)
	sites, agents, dests := map[topo.SiteID]int{}, map[topo.AgentID]int{}, map[topo.DestID]int{}
	for i := range picks {
		f := &w.Map.Flows[picks[i].id]
		picks[i].rank += sameSite*sites[f.Site] + sameAgent*agents[f.Agent] + sameDest*dests[f.Dest]
		sites[f.Site]++
		agents[f.Agent]++
		dests[f.Dest]++
	}
	slices.SortStableFunc(picks, byRank)
}

// kinOf takes the best match for a flow that crosses between two TTLs, and returns what that adds to its rank.
func (w *drawing) kinOf(id topo.FlowID, from, to int) (best topo.FlowID, rank int) {
	m, f := w.Map, &w.Map.Flows[id]
	search := func(lists [][]topo.FlowID, straight bool) {
		looks := mostKin
		for other := range w.shuffled(lists) {
			if looks--; looks < 0 || best != 0 && rank <= alike {
				return
			}
			o, counts := &m.Flows[other], &w.Tally.Flows[other]
			if o.Site != f.Site || straight && m.LastRouter(&o.Path) == 0 || counts.Echo != w.Tally.Flows[id].Echo || counts.Peer != w.Tally.Flows[id].Peer {
				continue
			}
			cost := unlikeness(f, o, from, to) + w.idleness(other)
			if (best == 0 || cost < rank) && !w.paired[other] && !w.through.crossedBy(other) && w.admits(other) {
				best, rank = other, cost
			}
		}
	}
	search([][]topo.FlowID{m.DestFlows(f.Dest)}, false)
	if last := m.LastRouter(&f.Path); last != 0 {
		var lists [][]topo.FlowID
		for _, addr := range m.Housemates(last) {
			lists = append(lists, m.EndingAt(addr))
		}
		search(lists, true)
	}
	w.paired[best] = true
	return best, rank &^ (holedKin - 1)
}

// alike is an unlikeness that ends the search for better kin.
const alike = 1

// unlikeness is least for kin that are seen to go round the place, and differ in little else.
func unlikeness(f, kin *topo.Flow, from, to int) (cost int) {
	p, known := &kin.Path, 0
	for _, ttl := range p.TTL[:p.Len] {
		if from <= int(ttl) && int(ttl) <= to {
			known++
		}
	}
	if p.Reached {
		to = min(to, p.Hops())
	}
	if known <= to-max(from, 1) {
		cost += holedKin
	}
	for _, differs := range []bool{f.Tuple.Proto != kin.Tuple.Proto, f.Dest != kin.Dest, f.Agent != kin.Agent} {
		if differs {
			cost++
		}
	}
	return cost
}

// past appends the counts that are held from the given second on. Each is dated at the start of its slice.
func (d *Desk) past(counts []seam.Count, id topo.FlowID, from tally.Second) []seam.Count {
	line, f := d.Tally.Timeline(), &d.Tally.Flows[id]
	for i := line.Bin(from); i < line.Len(); i++ {
		if c := line.Cell(f, i); c.Sent > 0 {
			if most := d.allowed(id, false)*float32(line.Start(i+1)-line.Start(i)) + leastBurst; float32(c.Sent) > most {
				c.Sent, c.Lost = uint16(most), min(thinner(most/float32(c.Sent), mix(uint64(line.Start(i)), uint64(id)))(c.Lost), uint16(most))
			}
			counts = append(counts, seam.Count{
				Flow: d.name(id), At: line.Start(i).Time(), Sent: uint32(c.Sent), Lost: uint32(c.Lost), OneWay: f.Echo, Past: true,
			})
		}
	}
	return counts
}
