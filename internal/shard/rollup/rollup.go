// Package rollup sums a shard's results into series for links, prefixes, sites and networks.
//
// A result is added only to its flow's sum for that slot of time. In each slot there is one round, spread over many cuts:
// it pays the flows' ended sums into rows, and then gives the rows out. A probe is always in exactly one of a sum, a row and
// a block that was given out, and moves on whole. So how the work is timed changes no total.
package rollup

import (
	"net/netip"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

const (
	// wideFrom flows make a shard use wide slots, which costs a sixth as much.
	wideFrom = 8192
	// A round starts this long after its slot, when nearly all results of the slot before have come.
	grace = 2 * time.Second
	// Each half of a round takes about phase, but does at least leastPerCut flows or rows at a cut.
	phase, leastPerCut = 20 * time.Second, 1024
	// Rows beyond mostRows, which only a flood of old evidence makes, are given out at once.
	mostRows = 1 << 20
	// A sum is paid at fullAt probes, before its floats lose precision.
	fullAt = 1 << 12
	// warmAhead is how many flows are best fetched together.
	warmAhead = 32
)

// Sum is one flow's probes in one slot.
type Sum struct {
	Slot series.Slot
	// Back is the part of Lost that a mirror flow answers for on the links.
	Sent, Lost, Back, Timed uint32
	RTTMs, AddedMs          float32
	// Echo is set if they are another flow's replies.
	Echo bool
}

// The tables of sums. Two take the live results of even and odd slots in turn, so that one can be paid at leisure.
const late, tables = 2, 3

// State is all that a checkpoint must hold.
type State struct {
	// Sums run beside the map's flows, as far as they were needed.
	Sums [tables][]Sum
	Rows []Row
	// Round is the slot in which the last round began. Unswept counts the flows that it has yet to pay, and Unsent the rows to go through.
	Round                 series.Slot
	Unswept, Unsent, Size int
	Wide                  bool
	// Owed is the last cut before an outage, until a whole round has passed since. Owing counts the rounds that must still end.
	Owed  clock.Time
	Owing int
	// Unlogged holds the blocks that were given out and that the log may lack, oldest first.
	Unlogged []Given
	// Again holds those that the log will never take.
	Again  []byte
	Routes Routes
}

// Given is the block of one cut.
type Given struct {
	Cut   clock.Time
	Block []byte
}

// Lists names what is on the map.
type Lists interface {
	// ASN is 0 if it is not known.
	ASN(netip.Addr) uint32
}

// Rollup is a tally.Recorder.
type Rollup struct {
	State
	m      *topo.Map
	t      *tally.Tally
	lists  Lists
	prefix func(topo.DestID) netip.Prefix
	// These follow from the state, the map and the lists.
	index flat.Index[rowID]
	// networks and destNetworks run beside the map's addresses and destinations.
	networks, destNetworks []network
	source                 topo.IP
	sourceASN              uint32
	// These are scratch space.
	guessed []rowID
	due     []topo.FlowID
	// block is that of the cut under way.
	block series.Block
}

// New takes over s, which may be empty. Prefix gives a destination's watched one.
func New(m *topo.Map, t *tally.Tally, s State, lists Lists, prefix func(topo.DestID) netip.Prefix) *Rollup {
	r := &Rollup{State: s, m: m, t: t, lists: lists, prefix: prefix}
	// A loaded table may not be cut short and grown again.
	r.Sums[late] = slices.Clone(s.Sums[late])
	r.reindex()
	return r
}

// Rename is called when the lists have changed, or ids of the map have been freed.
func (r *Rollup) Rename(lists Lists) {
	r.lists, r.networks, r.destNetworks = lists, nil, nil
	r.source, r.sourceASN = topo.IP{}, 0
}

func (r *Rollup) liveTable(slot series.Slot) int {
	if r.Wide {
		return int(slot / series.Slot(2*series.Wide/series.Narrow) % 2)
	}
	return int(slot / 2 % 2)
}

// Warm fetches the sums that some results will need.
func (r *Rollup) Warm(results []tally.Result) {
	var sent uint32
	sums := r.Sums[r.liveTable(series.SlotOf(r.t.Now, r.Wide))]
	for i := range results {
		if id := int(results[i].Flow); id < len(sums) {
			sent += sums[id].Sent
		}
	}
	runtime.KeepAlive(sent)
}

// Count takes one result.
func (r *Rollup) Count(c *tally.Counted) {
	slot := series.SlotOf(c.At, r.Wide)
	if c.Earlier {
		r.pay(c.Flow, &Sum{slot, c.Sent, c.Lost, c.Back, c.Timed, c.RTTMs, c.AddedMs, c.Echo}, c.Links)
		return
	}
	table := r.liveTable(slot)
	if r.t.Now.Sub(slot.Start()) >= 2*slot.Width() {
		table = late
	}
	if int(c.Flow) >= len(r.Sums[table]) {
		r.Sums[table] = append(slices.Clip(r.Sums[table]), make([]Sum, len(r.m.Flows)*9/8-len(r.Sums[table]))...)
	}
	s := &r.Sums[table][c.Flow]
	if s.Slot != slot || s.Echo != c.Echo || s.Sent >= fullAt {
		r.pay(c.Flow, s, r.m.Flows[c.Flow].Path.Links())
	}
	// Field by field, since copying a struct just after writing its fields stalls the processor.
	s.Slot, s.Echo = slot, c.Echo
	s.Sent, s.Lost, s.Back, s.Timed = s.Sent+c.Sent, s.Lost+c.Lost, s.Back+c.Back, s.Timed+c.Timed
	s.RTTMs, s.AddedMs = s.RTTMs+c.RTTMs, s.AddedMs+c.AddedMs
}

// Leave pays all of a flow's sums to the path that it is leaving.
func (r *Rollup) Leave(id topo.FlowID, path *topo.Path) {
	for _, sums := range r.Sums {
		if int(id) < len(sums) {
			r.pay(id, &sums[id], path.Links())
		}
	}
}

// Cut follows the tally's, which has moved the clock by elapsed. Block must follow it, and Sweep before the next.
func (r *Rollup) Cut(elapsed time.Duration) {
	if elapsed > phase && r.Round != 0 {
		r.Owed, r.Owing = r.t.Now.Add(-elapsed), 1+min(r.Unswept+r.Unsent, 1)
	}
	if round := series.SlotOf(r.t.Now.Add(-grace), r.Wide); round != r.Round && r.Unswept+r.Unsent == 0 {
		r.Round, r.Unswept, r.Size = round, len(r.m.Flows), len(r.m.Flows)
		r.Wide = len(r.m.Flows) > wideFrom
		r.tidyRoutes()
	}
	r.Routes.forget(r.t.News.Expired)
}

// Sweep pays a cut's part of the round's flows into rows.
func (r *Rollup) Sweep(elapsed time.Duration) {
	if r.Unswept > 0 {
		r.sweep(r.share(elapsed))
	}
}

// Block returns the cut's block for the log.
func (r *Rollup) Block(elapsed time.Duration) []byte {
	r.send(r.share(elapsed))
	r.tellDebt()
	block := append(slices.Clip(r.Again), r.block.End()...)
	if r.block, r.Again = (series.Block{}), nil; len(block) > 0 {
		r.Unlogged = append(slices.Clip(r.Unlogged), Given{r.t.Now, block})
	}
	return block
}

// tellDebt puts an empty row before an outage, at each cut until all sums of that time are out. Remote write waits while the time changes.
func (r *Rollup) tellDebt() {
	if r.Owing > 0 && r.Unswept+r.Unsent == 0 {
		r.Owing--
	}
	if r.Owing > 0 {
		r.block.Add(series.SlotOf(r.Owed, true), series.Watched.Of(0), &series.Cell{})
	}
}

// share is a cut's part of a phase. One that ends an outage has enough to do.
func (r *Rollup) share(elapsed time.Duration) int {
	return max(leastPerCut, int(int64(r.Size)*int64(min(elapsed, phase/10))/int64(phase)))
}

func (r *Rollup) sweep(flows int) {
	open := series.SlotOf(r.t.Now, r.Wide)
	for ; flows > 0 && r.Unswept > 0; flows-- {
		if r.Unswept%warmAhead == 0 {
			r.warmNext()
		}
		r.Unswept--
		for _, sums := range r.Sums {
			if id := r.Unswept; id < len(sums) && sums[id].Sent > 0 && sums[id].Slot != open {
				r.pay(topo.FlowID(id), &sums[id], r.m.Flows[id].Path.Links())
			}
		}
	}
	if r.Unswept > 0 {
		return
	}
	r.Unsent, r.Size = len(r.Rows), len(r.Rows)
	if !slices.ContainsFunc(r.Sums[late], func(s Sum) bool { return s.Sent > 0 }) {
		r.Sums[late] = nil
	}
}

// warmNext fetches the flows that the round comes to next.
func (r *Rollup) warmNext() {
	var sum uint32
	r.due = r.due[:0]
	for id := r.Unswept - warmAhead; id < r.Unswept; id++ {
		r.due = append(r.due, topo.FlowID(id))
		sum += uint32(r.m.Flows[id].Dest) + uint32(r.m.Flows[id].Path.Link[12])
	}
	runtime.KeepAlive(sum)
	r.WarmPaths(r.due)
}

// Logged says that the log holds the blocks up to a cut.
func (r *Rollup) Logged(cut clock.Time) {
	for len(r.Unlogged) > 0 && r.Unlogged[0].Cut <= cut {
		r.Unlogged = r.Unlogged[1:]
	}
}

// Resume says that the log will take none of the others. They go out again with the next.
func (r *Rollup) Resume() {
	again := slices.Clip(r.Again)
	for _, given := range r.Unlogged {
		again = append(again, given.Block...)
	}
	r.Again, r.Unlogged = again, nil
}

// Forget drops all that waits. It is for a shard that has gone back in time, and would give it out twice.
func (r *Rollup) Forget() { *r = Rollup{m: r.m, t: r.t, lists: r.lists, prefix: r.prefix} }
