package store

import (
	"bytes"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"
)

// extent says where on disk entries from first onward lie, up to the next extent.
type extent struct {
	first   uint64
	segment *segment
	offset  int64
}

type membershipEntry struct {
	index uint64
	data  []byte
}

// index is the memory-resident map of the entries after base, up to last.
type index struct {
	base, last   Position
	extents      []extent
	terms        []Position // the first entry of each term
	trimmedTerms []Position // the same, up to base
	openings     openings
	memberships  []membershipEntry
	tail         []*pb.Entry // the newest entries
	tailBytes    int
}

func newIndex(base Position) index { return index{base: base, last: base} }

// add records entries, which overwrite any at or after their first index.
func (x *index) add(entries []*pb.Entry, seg *segment, offset int64, maxTail int) {
	if len(entries) == 0 {
		return
	}
	x.cut(entries[0].GetIndex() - 1)
	x.extents = append(x.extents, extent{entries[0].GetIndex(), seg, offset})
	for _, e := range entries {
		if e.GetTerm() != x.last.Term {
			x.terms = append(x.terms, PositionOf(e))
		}
		if e.GetType() == pb.EntryConfChange {
			x.memberships = append(x.memberships, membershipEntry{e.GetIndex(), bytes.Clone(e.GetData())})
		}
		x.openings = x.openings.with(x.last, e)
		x.last = PositionOf(e)
		x.tailBytes += weight(e)
	}
	x.tail = append(x.tail, entries...)
	for x.tailBytes > maxTail {
		x.tailBytes -= weight(x.tail[0])
		x.tail[0], x.tail = nil, x.tail[1:]
	}
}

// cut forgets the entries after last.
func (x *index) cut(last uint64) {
	if last >= x.last.Index {
		return
	}
	x.last = x.position(last)
	x.openings = x.openings.upTo(last)
	x.extents = slices.DeleteFunc(x.extents, func(e extent) bool { return e.first > last })
	x.terms = slices.DeleteFunc(x.terms, func(p Position) bool { return p.Index > last })
	x.memberships = slices.DeleteFunc(x.memberships, func(m membershipEntry) bool { return m.index > last })
	for n := len(x.tail); n > 0 && x.tail[n-1].GetIndex() > last; n-- {
		x.tailBytes -= weight(x.tail[n-1])
		x.tail = x.tail[:n-1]
	}
}

// advance forgets where the entries up to base lie.
func (x *index) advance(base uint64) {
	if base <= x.base.Index || base > x.last.Index {
		return
	}
	x.trimmedTerms = x.termsUpTo(base)
	x.base = x.position(base)
	x.extents = slices.Delete(x.extents, 0, x.extentOf(base))
	x.terms = slices.DeleteFunc(x.terms, func(p Position) bool { return p.Index <= base })
}

// relocate replaces the extents in a segment that has been written afresh, if it has any.
func (x *index) relocate(g *segment, extents []extent) {
	within := func(e extent) bool { return e.segment == g }
	if n := slices.IndexFunc(x.extents, within); n >= 0 {
		x.extents = slices.Insert(slices.DeleteFunc(x.extents, within), n, extents...)
	}
}

// position needs base.Index <= i <= last.Index.
func (x *index) position(i uint64) Position {
	n := sort.Search(len(x.terms), func(k int) bool { return x.terms[k].Index > i })
	if n == 0 {
		return Position{x.base.Term, i}
	}
	return Position{x.terms[n-1].Term, i}
}

func (x *index) spans(i uint64) bool { return x.base.Index <= i && i <= x.last.Index }

func (x *index) holds(p Position) bool { return x.spans(p.Index) && x.position(p.Index) == p }

func (x *index) extentOf(i uint64) int {
	return sort.Search(len(x.extents), func(k int) bool { return x.extents[k].first > i }) - 1
}

// locate returns the extent of entry i, and the index after its last live entry.
func (x *index) locate(i uint64) (extent, uint64) {
	n := x.extentOf(i)
	if n+1 < len(x.extents) {
		return x.extents[n], x.extents[n+1].first
	}
	return x.extents[n], x.last.Index + 1
}

// membershipAt returns the last membership entry at or before i.
func (x *index) membershipAt(i uint64) []byte {
	for _, m := range slices.Backward(x.memberships) {
		if m.index <= i {
			return m.data
		}
	}
	return nil
}
