package solve

import (
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/base/table"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// Where routers limit their replies, each pattern of holes is a step of its own, and a large fleet has over a million.
// So lanes are rows of one table, with numbers in place of addresses and pointers. See journal/dense-lanes.md.

// An addrID numbers an address in a laneMap. The zero address has 0.
type addrID uint32

// A laneID is a lane's place in laneMap.lanes. They rise in the order that lanes were made, from 1.
type laneID int32

// A lane is one step with its rate in each shard, and the gauges that it feeds.
type lane struct {
	near, far addrID
	// gauges are places in gauges.All, plus 1, or else 0.
	gauges [3]int32
	// rates is the first of its laneMap.rates, and load its row of gauges.loads. Either may be 0.
	rates, load int32
	gap         uint8
	// busy is set once a step over silent routers has had busyGap probes a second.
	// It then has a third gauge to itself, since its pools may span a whole region.
	busy bool
	// Lanes are saved as they lie in memory, so they have no padding.
	_ uint16
	// rate is the sum of its rates, and litSince since when it has had any.
	rate     int64
	litSince clock.Time
}

const busyGap = 40

// lit reports whether steady probes cross it.
func (l *lane) lit() bool { return l.rate > 0 }

// A laneRate is one shard's, in millionths.
type laneRate struct {
	Rate, Share, Padded int64
	// next is the lane's next, or 0.
	next, Shard int32
}

// An arc is a lane as one of its ends lists it. It holds what most searches ask, and so spares them the lane.
type arc struct {
	lane  laneID
	other addrID
	gap   uint8
}

// An end is an address with its lanes, oldest first.
type end struct{ into, from []arc }

// A laneMap holds the lanes. Its zero value has none. Any number of goroutines may read it while none writes.
type laneMap struct {
	// The first of each of these stands for none.
	lanes []lane
	rates []laneRate
	addrs []netip.Addr
	// ends runs beside addrs. A doorstep is in no list.
	ends []end
	// freeRate begins a chain of unused rates.
	freeRate int32
	ids      table.ByAddr[addrID]
	byStep   table.Table[laneID]
}

// doorstepGap marks the step that stands for all that reaches a host.
const doorstepGap = math.MaxUint8

func doorstep(host netip.Addr) seam.Step { return seam.Step{Near: host, Gap: doorstepGap} }

// stepKey has room for 2^28 addresses, which would take 20 GB.
func stepKey(near, far addrID, gap uint8) uint64 {
	return uint64(near)<<36 | uint64(far)<<8 | uint64(gap)
}

func (l *lane) key() uint64 { return stepKey(l.near, l.far, l.gap) }

// unknownAddr is the number of an address that no lane has.
const unknownAddr addrID = 1<<28 - 2

func (m *laneMap) idOf(addr netip.Addr) addrID {
	if !addr.IsValid() {
		return 0
	}
	if id := m.ids.Get(addr); id != 0 {
		return id
	}
	return unknownAddr
}

// usualKin is more addresses than most routers have.
const usualKin = 32

// idsOf appends the numbers of some addresses.
func (m *laneMap) idsOf(ids []addrID, addrs []netip.Addr) []addrID {
	for _, addr := range addrs {
		ids = append(ids, m.idOf(addr))
	}
	return ids
}

func (m *laneMap) number(addr netip.Addr) addrID {
	id := m.idOf(addr)
	if id == unknownAddr {
		id = addrID(len(m.addrs))
		m.addrs, m.ends = append(m.addrs, addr), append(m.ends, end{})
		m.ids.Set(addr, id)
	}
	return id
}

// size counts the lanes.
func (m *laneMap) size() int { return m.byStep.Len() }

// find returns a step's lane, or 0.
func (m *laneMap) find(s seam.Step) laneID {
	return m.byStep.Get(stepKey(m.idOf(s.Near), m.idOf(s.Far), s.Gap))
}

// appendKeys appends those of a flow's steps.
func (m *laneMap) appendKeys(keys []uint64, f *seam.Flow) []uint64 {
	near := m.idOf(f.Tuple.Src)
	for _, step := range f.Steps() {
		far := m.idOf(step.Far)
		keys = append(keys, stepKey(near, far, step.Gap))
		near = far
	}
	return keys
}

func (m *laneMap) stepOf(l *lane) seam.Step {
	return seam.Step{Near: m.addrs[l.near], Far: m.addrs[l.far], Gap: l.gap}
}

// add makes a lane for a step that has none. Pointers to the other lanes are then stale.
func (m *laneMap) add(s seam.Step) laneID {
	if len(m.lanes) == 0 {
		m.lanes, m.rates, m.addrs, m.ends = make([]lane, 1), make([]laneRate, 1), make([]netip.Addr, 1), make([]end, 1)
	}
	id := laneID(len(m.lanes))
	m.lanes = append(m.lanes, lane{near: m.number(s.Near), far: m.number(s.Far), gap: s.Gap})
	m.list(id)
	return id
}

func (m *laneMap) list(id laneID) {
	l := &m.lanes[id]
	*m.byStep.At(l.key()) = id
	if l.far != 0 {
		m.ends[l.far].into = append(m.ends[l.far].into, arc{id, l.near, l.gap})
	}
	if l.far != 0 || l.gap != doorstepGap {
		m.ends[l.near].from = append(m.ends[l.near].from, arc{id, l.far, l.gap})
	}
}

// link builds what is derived from the lanes and their addresses.
func (m *laneMap) link() {
	m.ends, m.ids = make([]end, len(m.addrs)), table.ByAddr[addrID]{}
	m.byStep.Clear()
	for id := 1; id < len(m.addrs); id++ {
		m.ids.Set(m.addrs[id], addrID(id))
	}
	for id := 1; id < len(m.lanes); id++ {
		m.list(laneID(id))
	}
}

// all yields the lanes, oldest first.
func (m *laneMap) all(yield func(*lane) bool) {
	for id := 1; id < len(m.lanes) && yield(&m.lanes[id]); {
		id++
	}
}

// keep drops the lanes that are not wanted, which must have no rates, and the addresses that only they had. It numbers the rest anew, in their order.
// No lane can be found until relist has run, which reads only their ends and gaps.
func (m *laneMap) keep(wanted func(*lane) bool) (relist func()) {
	if len(m.lanes) == 0 {
		return func() {}
	}
	laneIDs, addrIDs := make([]laneID, len(m.lanes)), make([]addrID, len(m.addrs))
	kept := m.lanes[:1]
	for i := 1; i < len(m.lanes); i++ {
		if l := &m.lanes[i]; wanted(l) {
			laneIDs[i], addrIDs[l.near], addrIDs[l.far] = laneID(len(kept)), 1, 1
			kept = append(kept, *l)
		}
	}
	m.lanes = kept
	m.keepAddrs(addrIDs)
	for l := range m.all {
		l.near, l.far = addrIDs[l.near], addrIDs[l.far]
	}
	renumber := func(arcs []arc) []arc {
		kept := arcs[:0]
		for _, a := range arcs {
			if id := laneIDs[a.lane]; id != 0 {
				kept = append(kept, arc{id, addrIDs[a.other], a.gap})
			}
		}
		return kept
	}
	return func() {
		inBlocks(len(m.ends), func(i int) { m.ends[i] = end{renumber(m.ends[i].into), renumber(m.ends[i].from)} })
		m.byStep.Clear()
		for i := 1; i < len(m.lanes); i++ {
			*m.byStep.At(m.lanes[i].key()) = laneID(i)
		}
	}
}

// keepAddrs drops the addresses that have a 0 in ids, and writes there the new numbers of the rest.
func (m *laneMap) keepAddrs(ids []addrID) {
	m.ids, ids[0] = table.ByAddr[addrID]{}, 0
	n := 1
	for i, used := range ids {
		if used != 0 {
			ids[i], m.addrs[n], m.ends[n] = addrID(n), m.addrs[i], m.ends[i]
			m.ids.Set(m.addrs[n], addrID(n))
			n++
		}
	}
	m.addrs, m.ends = slices.Delete(m.addrs, n, len(m.addrs)), slices.Delete(m.ends, n, len(m.ends))
}

// ratesOf yields a lane's rates, the one that was set last at the end.
func (m *laneMap) ratesOf(l *lane) func(yield func(*laneRate) bool) {
	return func(yield func(*laneRate) bool) {
		for at := l.rates; at != 0 && yield(&m.rates[at]); {
			at = m.rates[at].next
		}
	}
}

// replaceRate gives a lane a shard's rate, or none if that is 0, and returns the one that it had.
func (m *laneMap) replaceRate(l *lane, r laneRate) (old laneRate) {
	if m.freeRate == 0 {
		m.freeRate, m.rates = int32(len(m.rates)), append(m.rates, laneRate{})
	}
	link := &l.rates
	for *link != 0 {
		at := *link
		if m.rates[at].Shard != r.Shard {
			link = &m.rates[at].next
			continue
		}
		old = m.rates[at]
		*link, m.rates[at].next, m.freeRate = old.next, m.freeRate, at
	}
	l.rate -= old.Rate
	if r.Rate > 0 {
		at := m.freeRate
		m.freeRate, m.rates[at], *link = m.rates[at].next, r, at
		l.rate += r.Rate
	}
	return old
}

// traffic is the share of all traffic that crosses a lane, in millionths.
func (m *laneMap) traffic(l *lane) (share int64) {
	for r := range m.ratesOf(l) {
		share += r.Share
	}
	return share
}

// A traced is a step that traces show, with its lane.
type traced struct {
	Step seam.Step
	*lane
}

// A laneList is the lanes into an address, or those from it.
type laneList struct {
	m    *laneMap
	arcs []arc
	addr netip.Addr
	into bool
}

func (m *laneMap) endOf(addr netip.Addr) (e end) {
	if id := int(m.idOf(addr)); id < len(m.ends) {
		e = m.ends[id]
	}
	return e
}

func (m *laneMap) into(far netip.Addr) laneList  { return laneList{m, m.endOf(far).into, far, true} }
func (m *laneMap) from(near netip.Addr) laneList { return laneList{m, m.endOf(near).from, near, false} }

func (ls laneList) empty() bool { return len(ls.arcs) == 0 }

func (ls laneList) at(a arc) traced {
	near, far := ls.addr, ls.m.addrs[a.other]
	if ls.into {
		near, far = far, near
	}
	return traced{seam.Step{Near: near, Far: far, Gap: a.gap}, &ls.m.lanes[a.lane]}
}

func (ls laneList) all(yield func(traced) bool) {
	for _, a := range ls.arcs {
		if !yield(ls.at(a)) {
			return
		}
	}
}

// over yields those with so many hidden hops.
func (ls laneList) over(holes int) func(yield func(traced) bool) {
	return func(yield func(traced) bool) {
		for _, a := range ls.arcs {
			if int(a.gap) == holes && !yield(ls.at(a)) {
				return
			}
		}
	}
}

// has reports whether any with so many hidden hops is wanted.
func (ls laneList) has(holes int, wanted func(traced) bool) bool {
	return slices.ContainsFunc(ls.arcs, func(a arc) bool { return int(a.gap) == holes && wanted(ls.at(a)) })
}

// rate is their steady probes a second.
func (ls laneList) rate() float64 {
	var sum int64
	for _, a := range ls.arcs {
		sum += ls.m.lanes[a.lane].rate
	}
	return float64(sum) / 1e6
}

// across returns the steps that a selector picks.
func (m *laneMap) across(d seam.Draw) (lanes []*lane) {
	if id := m.find(doorstep(d.Dest)); d.Dest.IsValid() && id != 0 {
		return []*lane{&m.lanes[id]}
	}
	for i := range d.Through {
		match := &d.Through[i]
		lanes = slices.DeleteFunc(lanes, func(l *lane) bool { return !match.Fits(m.stepOf(l)) })
		list, keys, others := m.into, match.Far, match.Near
		if len(keys) == 0 || !keys[0].IsValid() {
			list, keys, others = m.from, match.Near, match.Far
		}
		ids := m.idsOf(make([]addrID, 0, usualKin), others)
		for _, addr := range keys {
			for _, a := range list(addr).arcs {
				if (a.gap > 0 || !match.Hidden) && (len(ids) == 0 || slices.Contains(ids, a.other)) {
					lanes = append(lanes, &m.lanes[a.lane])
				}
			}
		}
	}
	return lanes
}

// withHidden adds the lanes whose flows may cross the same links behind a hole.
func (m *laneMap) withHidden(lanes []*lane) []*lane {
	all := slices.Clone(lanes)
	m.eachHidden(lanes, func(l *lane) bool {
		all = append(all, l)
		return true
	})
	return all
}

// hiddenRate returns the steady probes a second on some lanes and on those. It stops counting once they are over most.
func (m *laneMap) hiddenRate(lanes []*lane, most float64) float64 {
	var sum int64
	for _, l := range lanes {
		sum += l.rate
	}
	m.eachHidden(lanes, func(l *lane) bool {
		sum += l.rate
		return float64(sum)/1e6 <= most
	})
	return float64(sum) / 1e6
}

// eachHidden yields the lanes that withHidden adds. Thousands may meet at one router, so it reads each one's list once.
func (m *laneMap) eachHidden(lanes []*lane, yield func(*lane) bool) {
	// A list is read for its lanes over holes, or else for all.
	const holesInto, allInto, holesFrom, allFrom = 1, 2, 4, 8
	var read table.Table[uint8]
	var listed table.Table[bool]
	for _, l := range lanes {
		*listed.At(l.key()) = true
	}
	taken := func(near, far addrID, gap uint8) bool {
		lists := uint8(allInto | allFrom)
		if gap > 0 {
			lists |= holesInto | holesFrom
		}
		lists &= read.Get(uint64(far))&(holesInto|allInto) | read.Get(uint64(near))&(holesFrom|allFrom)
		return lists != 0 || listed.Get(stepKey(near, far, gap))
	}
	for _, l := range lanes {
		from, into := uint8(holesFrom), uint8(holesInto)
		if l.gap > 0 {
			from, into = allFrom, allInto
		}
		if read.Get(uint64(l.near))&(from|allFrom) == 0 {
			for _, a := range m.ends[l.near].from {
				if (l.gap > 0 || a.gap > 0) && !taken(l.near, a.other, a.gap) && !yield(&m.lanes[a.lane]) {
					return
				}
			}
			*read.At(uint64(l.near)) |= from
		}
		if l.far != 0 && read.Get(uint64(l.far))&(into|allInto) == 0 {
			for _, a := range m.ends[l.far].into {
				if (l.gap > 0 || a.gap > 0) && !taken(a.other, l.far, a.gap) && !yield(&m.lanes[a.lane]) {
					return
				}
			}
			*read.At(uint64(l.far)) |= into
		}
	}
}

// steadyRate returns the steady probes a second on some steps.
func steadyRate(lanes []*lane) float64 {
	var sum int64
	for _, l := range lanes {
		sum += l.rate
	}
	return float64(sum) / 1e6
}
