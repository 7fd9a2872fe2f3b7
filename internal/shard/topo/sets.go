package topo

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
)

// denseSets lends scratch space with a bit for each flow.
var denseSets = sync.Pool{New: func() any { return new([]uint64) }}

// LinkFlows returns the flows whose current path has the link, in id order.
func (m *Map) LinkFlows(id LinkID) []FlowID { return m.linkFlows.At(uint32(id)) }

// AddrFlows returns a new set of the flows whose current path has the address.
func (m *Map) AddrFlows(id AddrID) *roaring.Bitmap {
	lists := make([][]FlowID, len(m.In(id)))
	for i, l := range m.In(id) {
		lists[i] = m.LinkFlows(l)
	}
	return m.Union(lists...)
}

// CountFlows returns the size of AddrFlows without building it.
func (m *Map) CountFlows(id AddrID) (n int) {
	for _, l := range m.In(id) {
		n += len(m.LinkFlows(l))
	}
	return n
}

// EndingAt returns the flows whose last answering router has the address, in id order.
func (m *Map) EndingAt(id AddrID) []FlowID { return m.endFlows.At(uint32(id)) }

// SiteFlows returns a new set of the site's flows.
func (m *Map) SiteFlows(id SiteID) *roaring.Bitmap { return m.Union(m.SiteList(id)) }

// AgentFlows returns the ids of the agent's flows, of every incarnation.
func (m *Map) AgentFlows(id AgentID) *roaring.Bitmap { return m.agentFlows[id] }

// DestFlows returns the flows to the destination, in id order.
func (m *Map) DestFlows(id DestID) []FlowID { return m.destFlows.At(uint32(id)) }

// Union returns a new set of the flows in any of the lists.
func (m *Map) Union(lists ...[]FlowID) *roaring.Bitmap {
	n, warmth := 0, FlowID(0)
	for _, list := range lists {
		if n += len(list); len(list) > 0 {
			warmth += list[0]
		}
	}
	runtime.KeepAlive(warmth) // Those reads fetch the lists ahead.
	// Sorting is quicker for few flows, and scanning a bit for every flow on the map for many.
	if words := len(m.Flows)/64 + 1; len(lists) > 1 && n > words/16 {
		return denseUnion(lists, words)
	}
	ids := make([]uint32, 0, n)
	for _, list := range lists {
		for _, id := range list {
			ids = append(ids, uint32(id))
		}
	}
	if len(lists) > 1 {
		slices.Sort(ids)
	}
	return roaring.BitmapOf(ids...)
}

func denseUnion(lists [][]FlowID, words int) *roaring.Bitmap {
	scratch := denseSets.Get().(*[]uint64)
	defer denseSets.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], words)[:words]
	dense := *scratch
	clear(dense)
	for _, list := range lists {
		for _, id := range list {
			dense[id/64] |= 1 << (id % 64)
		}
	}
	return roaring.FromDense(dense, true)
}

// Grown returns the table with n entries. It doubles the room, since append
// would copy a large table five times over as it filled. Past a shard's usual size, the spare room costs more.
func Grown[T any](table []T, n int) []T {
	const doubleUpTo = 1 << 19
	if n > cap(table) {
		room := 1 << bits.Len(uint(n-1))
		if n > doubleUpTo {
			room = n + n/4
		}
		// One long copy cannot be preempted. The collector would wait for it, and every other goroutine for the collector.
		larger := make([]T, 0, room)
		for piece := range slices.Chunk(table, 2048) {
			larger = append(larger, piece...)
			runtime.Gosched()
		}
		table = larger
	}
	return table[:n]
}

// SiteList returns the site's flows, in id order.
func (m *Map) SiteList(id SiteID) []FlowID { return m.siteLists.At(uint32(id)) }
