package panel

import (
	"bytes"
	"cmp"
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// endSums adds up one look's loads on the steps that are no one link of the map. It also mirrors Rates.Ends, which is far slower to read.
type endSums struct {
	index flat.Index[endID]
	// Entry 0 of ends is unused. Stale counts those that the last look did not meet.
	ends  []endSum
	stale int
	// firsts and lasts run beside the map's links and addresses. Each has the step that was
	// last added there in this look, which spares most flows a look-up.
	firsts, lasts []endID
}

type endID uint32

type endSum struct {
	End
	load, told Load
	// met is set if this look has added to it, and known if Rates.Ends has it.
	met, known bool
}

func (e *End) hash() uint32 {
	return flat.HashAddr(e.Far, uint64(flat.HashAddr(e.Near, uint64(e.NearAt^e.FarAt>>1)))<<8|uint64(e.Gap))
}

func (s *endSums) reset(m *topo.Map, told map[End]Load) {
	s.firsts, s.lasts = topo.Grown(s.firsts, len(m.Links)), topo.Grown(s.lasts, len(m.Addrs))
	clear(s.firsts)
	clear(s.lasts)
	if len(told) > 0 && 2*s.stale < len(s.ends) {
		return
	}
	s.ends = append(s.ends[:0], endSum{})
	s.index.Clear()
	for e, load := range told {
		sum := &s.ends[s.placeOf(&e)]
		sum.told, sum.known = load, true
	}
}

func (s *endSums) placeOf(e *End) endID {
	hash := e.hash()
	id := s.index.Find(hash, func(id endID) bool { return s.ends[id].End == *e })
	if id == 0 {
		id, s.ends = endID(len(s.ends)), append(s.ends, endSum{End: *e})
		s.index.Add(hash, id)
	}
	return id
}

func (s *endSums) addAt(id endID, load Load) {
	sum := &s.ends[id]
	sum.load, sum.met = sum.load.plus(load), true
}

func (s *endSums) add(e End, load Load) { s.addAt(s.placeOf(&e), load) }

// addFirst adds to the step from a source across a path's first link.
func (d *Desk) addFirst(src topo.IP, link topo.LinkID, load Load) {
	s := &d.ends
	if at := s.firsts[link]; at == 0 || s.ends[at].Near != src {
		l := &d.Map.Links[link]
		s.firsts[link] = s.placeOf(&End{Near: src, Far: d.Map.Addrs[l.Far].IP, Gap: l.Hidden, FarAt: d.locale(l.Far)})
	}
	s.addAt(s.firsts[link], load)
}

// addLast adds to the step from a path's last router across some silent hops.
func (d *Desk) addLast(last topo.AddrID, gap uint8, load Load) {
	s := &d.ends
	if at := s.lasts[last]; at == 0 || s.ends[at].Gap != gap {
		s.lasts[last] = s.placeOf(&End{Near: d.Map.Addrs[last].IP, Gap: gap, NearAt: d.locale(last)})
	}
	s.addAt(s.lasts[last], load)
}

// tellEnds appends the steps whose loads have changed, or that have none any more.
func (r *Rates) tellEnds(rates []seam.Rate, sums *endSums) []seam.Rate {
	if r.Ends == nil {
		r.Ends = make(map[End]Load, len(sums.ends))
	}
	var changed []End
	sums.stale = 0
	for i := 1; i < len(sums.ends); i++ {
		s := &sums.ends[i]
		switch {
		case s.met && s.load.differs(s.told):
			changed, s.told, r.Ends[s.End] = append(changed, s.End), s.load, s.load
		case s.met && !s.known:
			r.Ends[s.End] = Load{}
		case !s.met && s.known:
			changed, s.told = append(changed, s.End), Load{}
			delete(r.Ends, s.End)
		}
		if !s.met {
			sums.stale++
		}
		s.load, s.met, s.known = Load{}, false, s.met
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
