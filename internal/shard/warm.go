package shard

import (
	"iter"
	"runtime"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/shard/topo"
)

// warmAhead is how many flows are best fetched together.
const warmAhead = 32

// warmed is flowsIn for a reader of their paths and counts.
func (s *Shard) warmed(set *roaring.Bitmap) iter.Seq[topo.FlowID] {
	return func(yield func(topo.FlowID) bool) {
		var numbers [warmAhead]uint32
		var room [warmAhead]topo.FlowID
		for rest := set.ManyIterator(); ; {
			ids := room[:rest.NextMany(numbers[:])]
			if len(ids) == 0 {
				return
			}
			for i := range ids {
				ids[i] = topo.FlowID(numbers[i])
			}
			s.warmPaths(ids)
			for _, id := range ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// warm fetches what a question reads of some flows. In a loop that only reads, the waits for memory overlap.
func (s *Shard) warm(ids []topo.FlowID) {
	var sum uint64
	for _, id := range ids {
		f, counts := &s.topo.Flows[id], &s.tally.Flows[id]
		sum += uint64(f.Agent) + uint64(f.Path.Link[7]) + uint64(f.Path.TTL[0]) + f.Path.Scattered + uint64(f.Tuple.Size)
		sum += uint64(counts.Newest) + uint64(counts.Tried)
	}
	runtime.KeepAlive(sum)
}

// warmPaths also fetches their links.
func (s *Shard) warmPaths(ids []topo.FlowID) {
	s.warm(ids)
	for _, id := range ids {
		s.topo.WarmLinks(s.topo.Flows[id].Path.Links())
	}
}
