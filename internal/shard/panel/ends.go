package panel

import (
	"bytes"
	"cmp"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// endSums adds up one look's loads on the steps that are no one link of the map.
type endSums struct {
	places map[End]int32
	ends   []End
	loads  []Load
	// firsts and lasts run beside the map's links and addresses. Each has one more than the place of the step that was
	// last added there, which spares most flows a look-up.
	firsts, lasts []int32
}

func (s *endSums) reset(m *topo.Map) {
	if s.places == nil {
		s.places = map[End]int32{}
	}
	s.ends, s.loads = s.ends[:0], s.loads[:0]
	s.firsts, s.lasts = topo.Grown(s.firsts, len(m.Links)), topo.Grown(s.lasts, len(m.Addrs))
	clear(s.places)
	clear(s.firsts)
	clear(s.lasts)
}

func (s *endSums) placeOf(e End) int32 {
	at, known := s.places[e]
	if !known {
		at = int32(len(s.ends))
		s.places[e], s.ends, s.loads = at, append(s.ends, e), append(s.loads, Load{})
	}
	return at
}

func (s *endSums) addAt(at int32, load Load) { s.loads[at] = s.loads[at].plus(load) }

func (s *endSums) add(e End, load Load) { s.addAt(s.placeOf(e), load) }

// addFirst adds to the step from a source across a path's first link.
func (d *Desk) addFirst(src topo.IP, link topo.LinkID, load Load) {
	s := &d.ends
	if at := s.firsts[link] - 1; at < 0 || s.ends[at].Near != src {
		l := &d.Map.Links[link]
		s.firsts[link] = 1 + s.placeOf(End{Near: src, Far: d.Map.Addrs[l.Far].IP, Gap: l.Hidden, FarAt: d.locale(l.Far)})
	}
	s.addAt(s.firsts[link]-1, load)
}

// addLast adds to the step from a path's last router across some silent hops.
func (d *Desk) addLast(last topo.AddrID, gap uint8, load Load) {
	s := &d.ends
	if at := s.lasts[last] - 1; at < 0 || s.ends[at].Gap != gap {
		s.lasts[last] = 1 + s.placeOf(End{Near: d.Map.Addrs[last].IP, Gap: gap, NearAt: d.locale(last)})
	}
	s.addAt(s.lasts[last]-1, load)
}

// tellEnds appends the steps whose loads have changed, or that have none any more.
func (r *Rates) tellEnds(rates []seam.Rate, sums *endSums) []seam.Rate {
	if r.Ends == nil {
		r.Ends = make(map[End]Load, len(sums.ends))
	}
	var changed []End
	for at, e := range sums.ends {
		told, known := r.Ends[e]
		if sums.loads[at].differs(told) {
			changed, r.Ends[e] = append(changed, e), sums.loads[at]
		} else if !known {
			r.Ends[e] = told
		}
	}
	for e := range r.Ends {
		if len(r.Ends) == len(sums.ends) {
			break
		}
		if _, still := sums.places[e]; !still {
			changed = append(changed, e)
			delete(r.Ends, e)
		}
	}
	slices.SortFunc(changed, func(a, b End) int {
		return cmp.Or(bytes.Compare(a.Near[:], b.Near[:]), bytes.Compare(a.Far[:], b.Far[:]), cmp.Compare(a.Gap, b.Gap),
			cmp.Compare(a.NearAt, b.NearAt), cmp.Compare(a.FarAt, b.FarAt))
	})
	for _, e := range changed {
		rates = append(rates, e.rate(r.Ends[e]))
	}
	return rates
}
