package shard

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// crossed finds the flows that met the places between two times, on paths that they may since have left, and the branches that lead across them.
func (s *Shard) crossed(f *Finding, q *Question) {
	links, r, from := s.indexFaults(q.Places).byLink, s.courses(), s.origins()
	f.Vicinity = r.vicinity(links, q.Since, sprayedHops)
	for id, then := range r.taken(s.across(links), q) {
		if at := slices.IndexFunc(then.Path.Links(), func(l topo.LinkID) bool { return links[l] != nil }); at >= 0 {
			f.Ends = append(f.Ends, r.ends(id, &from, "", q.Since))
			if !r.mistraced(then.Path.Link[at]) {
				f.Vicinity.cross(r.of(then), then.Path.TTL[at])
			}
		}
	}
	f.Sites = from.names
}

// wasBeside is beside for the paths of that time. One with a hole at the fault is among them.
func (s *Shard) wasBeside(f *Finding, q *Question) {
	r, from := s.courses(), s.origins()
	for id, then := range r.taken(r.junctions(q.Vicinity).flows(), q) {
		// Surveys have seen a flow that was there before the fault, and never moved.
		seen := len(s.tally.Pasts[id].Stints) == 0 && s.topo.Flows[id].PathFrom() <= q.Since
		if !seen && q.Vicinity.Fork(r.of(then)) >= 0 {
			f.Ends = append(f.Ends, r.ends(id, &from, "", q.Since))
		}
	}
	f.Sites = from.names
}

// taken gives some flows, and all that have moved, once with each path that they took in the question's time.
func (r *courses) taken(flows *roaring.Bitmap, q *Question) iter.Seq2[topo.FlowID, *topo.Flow] {
	for id := range r.tally.Pasts {
		flows.Add(uint32(id))
	}
	return func(yield func(topo.FlowID, *topo.Flow) bool) {
		var then topo.Flow
		for id := range flowsIn(flows) {
			if !r.current(id, q.Since) || r.egresses.bound(&r.topo.Flows[id]) {
				continue
			}
			stints := r.tally.Stints(id)
			for i, stint := range stints {
				during := verdict.Spell{From: stint.From}
				if past, kept := r.tally.Pasts[id]; i == 0 && kept {
					during.From = min(during.From, past.Known)
				}
				if then = r.topo.Flows[id]; i+1 < len(stints) {
					during.To, then.Path = stints[i+1].From, r.pathOver(stint.Links)
				}
				if q.reaches(during) && !yield(id, &then) {
					return
				}
			}
		}
	}
}

func (s *Shard) pathOver(links []topo.LinkID) (p topo.Path) {
	ttl := uint8(0)
	for _, l := range links {
		ttl += 1 + s.topo.Links[l].Hidden
		p.Link[p.Len], p.TTL[p.Len] = l, ttl
		p.Len++
	}
	return p
}

// reaches reports whether a path's time counts for the question. The present path's has no end.
func (q *Question) reaches(t verdict.Spell) bool {
	if t.To == 0 {
		return q.Until != 0 && t.From <= q.Until
	}
	within := func(lull verdict.Spell) bool { return lull.From < t.From && t.To <= lull.To }
	return (q.Until == 0 || t.From <= q.Until) && t.To > q.Since && !slices.ContainsFunc(q.Lulls, within)
}
