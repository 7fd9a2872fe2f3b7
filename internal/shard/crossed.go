package shard

import (
	"slices"

	"hopscope/internal/shard/topo"
)

// crossed finds the flows that met the places between two times, on paths that they may since have left.
func (s *Shard) crossed(f *Finding, q *Question) {
	index, r, from := s.indexFaults(q.Places), s.courses(), origins{numbers: map[[2]string]uint32{}}
	flows := s.across(index.byLink)
	for id := range s.tally.Pasts {
		flows.Add(uint32(id))
	}
	for id := range flowsIn(flows) {
		if s.current(id, q.Since) && !r.egresses.bound(&s.topo.Flows[id]) && s.took(id, index.byLink, q) {
			f.Ends = append(f.Ends, r.ends(id, &from, "", q.Since))
		}
	}
	f.Sites = from.names
}

func (s *Shard) took(id topo.FlowID, links map[topo.LinkID][]int, q *Question) bool {
	stints := s.tally.Stints(id)
	for i, stint := range stints {
		if past, kept := s.tally.Pasts[id]; i == 0 && kept {
			stint.From = min(stint.From, past.Known)
		}
		during := stint.From <= q.Until
		if i+1 < len(stints) {
			during = (during || q.Until == 0) && stints[i+1].From > q.Since
		} else if q.Until == 0 {
			break
		}
		if during && slices.ContainsFunc(stint.Links, func(l topo.LinkID) bool { return links[l] != nil }) {
			return true
		}
	}
	return false
}
