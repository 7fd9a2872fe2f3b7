package flat

import (
	"math/bits"
	"slices"
)

// Lists holds many sorted lists of ids in one block without pointers. As slices they would be most of the objects that the collector marks.
// The zero Lists has none.
type Lists[ID ~uint32] struct {
	spans []span
	ids   []ID
	// unused has the starts of the rooms that lists have left, by the logarithm of their size.
	unused [32][]uint32
}

// A span's room is a power of two, or 0.
type span struct{ start, n, room uint32 }

// Grow adds empty lists until there are n.
func (ls *Lists[ID]) Grow(n int) {
	if short := n - len(ls.spans); short > 0 {
		ls.spans = append(ls.spans, make([]span, short)...)
	}
}

// At returns list i. It must not be changed, and holds until the next change to any list.
func (ls *Lists[ID]) At(i uint32) []ID {
	s := ls.spans[i]
	return ls.ids[s.start : s.start+s.n : s.start+s.n]
}

// Reserve makes room for so many ids in each list, which must all be new. It saves moving them as they grow.
func (ls *Lists[ID]) Reserve(counts []uint32) {
	total := 0
	for _, n := range counts {
		total += int(roomFor(n))
	}
	ls.ids = slices.Grow(ls.ids, total+total/4)
	ls.Grow(len(counts))
	for i, n := range counts {
		ls.move(&ls.spans[i], n)
	}
}

func roomFor(n uint32) uint32 { return min(n, 1) << bits.Len32(n-1) }

// move gives a list the least room for n ids, and keeps the first of those that it has.
func (ls *Lists[ID]) move(s *span, n uint32) {
	next := span{n: min(s.n, n), room: roomFor(n)}
	if next.room > 0 {
		next.start = ls.take(next.room)
	}
	copy(ls.ids[next.start:], ls.ids[s.start:s.start+next.n])
	if s.room > 0 {
		unused := &ls.unused[bits.TrailingZeros32(s.room)]
		*unused = append(*unused, s.start)
	}
	*s = next
}

func (ls *Lists[ID]) take(room uint32) (start uint32) {
	unused := &ls.unused[bits.TrailingZeros32(room)]
	if last := len(*unused) - 1; last >= 0 {
		start, *unused = (*unused)[last], (*unused)[:last]
		return start
	}
	start = uint32(len(ls.ids))
	ls.ids = append(ls.ids, make([]ID, room)...)
	return start
}

// Add puts an id into list i. New ids are mostly the highest.
func (ls *Lists[ID]) Add(i uint32, id ID) {
	s := &ls.spans[i]
	if s.n == s.room {
		ls.move(s, s.n+1)
	}
	list, at := ls.ids[s.start:s.start+s.n+1], int(s.n)
	if at > 0 && id <= list[at-1] {
		at, _ = slices.BinarySearch(list[:at], id)
		copy(list[at+1:], list[at:])
	}
	list[at] = id
	s.n++
}

// Remove takes an id out of list i, if it is there.
func (ls *Lists[ID]) Remove(i uint32, id ID) {
	s, list := &ls.spans[i], ls.At(i)
	at, found := slices.BinarySearch(list, id)
	if !found {
		return
	}
	copy(list[at:], list[at+1:])
	s.n--
	if s.n <= s.room/4 {
		ls.move(s, s.n)
	}
}

// Set replaces list i with a copy of a sorted one from elsewhere.
func (ls *Lists[ID]) Set(i uint32, list []ID) {
	s, n := &ls.spans[i], uint32(len(list))
	if s.room != roomFor(n) {
		s.n = 0
		ls.move(s, n)
	}
	s.n = uint32(copy(ls.ids[s.start:], list))
}
