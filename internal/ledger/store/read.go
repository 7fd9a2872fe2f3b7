package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// ErrTrimmed means that the entries asked for are no longer on this node.
var ErrTrimmed = errors.New("those entries have been trimmed from this node's log")

// FirstIndex is as in raft.Storage. Older entries may remain for Replay.
func (s *Store) FirstIndex() (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.base.Index + 1, nil
}

// LastIndex is as in raft.Storage.
func (s *Store) LastIndex() (uint64, error) {
	_, last := s.Durable()
	return last.Index, nil
}

// Term is as in raft.Storage.
func (s *Store) Term(i uint64) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case i < s.log.base.Index:
		return 0, raft.ErrCompacted
	case i > s.log.last.Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.position(i).Term, nil
}

// Entries is as in raft.Storage, but may stop short of maxSize. A failed read
// is also kept for Fault.
func (s *Store) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	s.mu.Lock()
	switch tail := s.log.tail; {
	case lo <= s.log.base.Index:
		s.mu.Unlock()
		return nil, raft.ErrCompacted
	case hi > s.log.last.Index+1 || lo >= hi:
		s.mu.Unlock()
		return nil, raft.ErrUnavailable
	case len(tail) > 0 && lo >= tail[0].GetIndex():
		defer s.mu.Unlock()
		return slices.Clone(Prefix(between(tail, lo, hi), maxSize)), nil
	}
	s.mu.Unlock()
	s.readBack.Store(true)
	entries, err := s.readFrom(lo, hi)
	if err == nil {
		return Prefix(entries, maxSize), nil
	}
	if first, _ := s.FirstIndex(); lo < first {
		return nil, raft.ErrCompacted // trimmed during the read
	}
	if errors.Is(err, raft.ErrUnavailable) {
		return nil, err
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	s.noteFault(err)
	return nil, err
}

// readFrom returns entry lo, and those after it in the same record and before hi.
func (s *Store) readFrom(lo, hi uint64) ([]*pb.Entry, error) {
	s.layout.RLock()
	defer s.layout.RUnlock()
	s.mu.Lock()
	if lo <= s.log.base.Index || lo > s.log.last.Index {
		s.mu.Unlock()
		return nil, raft.ErrUnavailable
	}
	where, end := s.log.locate(lo)
	s.mu.Unlock()
	entries, err := s.readExtent(where)
	if err != nil {
		return nil, err
	}
	return between(entries, lo, min(hi, end)), nil
}

// between cuts consecutive entries, which include lo, down to [lo, hi).
func between(entries []*pb.Entry, lo, hi uint64) []*pb.Entry {
	first := entries[0].GetIndex()
	end := min(hi-first, uint64(len(entries)))
	return entries[lo-first : end : end]
}

// Replay reads committed entries from..to off the disk, including those that
// only the retention period has kept.
func (s *Store) Replay(from, to uint64, visit func(*pb.Entry) error) error {
	for from <= to {
		g, end, next := s.holder(from, to+1)
		if g == nil {
			return ErrTrimmed
		}
		content, err := s.readSegment(g, end, next)
		if errors.Is(err, fs.ErrNotExist) {
			return ErrTrimmed
		} else if err != nil {
			return err
		}
		if err := eachOf(between(content.entries, from, min(end, to+1)), visit); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// spanOf returns where the n'th segment's live entries end, at limit or before,
// and the segment that takes over there, if any does.
func spanOf(segments []*segment, n int, limit uint64) (end uint64, next *segment) {
	end = limit
	for _, later := range segments[n+1:] {
		if later.first <= end {
			end, next = later.first, later
		}
	}
	return end, next
}

// segmentContent is as much of a segment as can be read.
type segmentContent struct {
	header  *segmentHeader
	entries []*pb.Entry
	commit  uint64
}

// readSegment fails unless it finds every entry before end. It reads the whole
// segment, as its last record may override its first.
func (s *Store) readSegment(g *segment, end uint64, next *segment) (c segmentContent, err error) {
	r, err := s.openSegment(g)
	if err != nil {
		return c, err
	}
	defer r.Close()
	c.header = &r.header
	err = r.each(func(_ int64, state State, entries []*pb.Entry) {
		if c.commit = state.Commit; len(entries) > 0 {
			c.entries = append(c.entries[:entries[0].GetIndex()-g.first], entries...)
		}
	})
	switch {
	case err != nil:
	case g.first+uint64(len(c.entries)) < end:
		err = ErrCorrupt
	case s.leadsTo(c.entries[end-1-g.first], next):
	case g.last > 0:
		err = fmt.Errorf("%w: %w", ErrCorrupt, ErrDiverged)
	default:
		err = ErrCorrupt
	}
	if err != nil {
		return c, fmt.Errorf("%s at byte %d: %w: entries before %d cannot be read", s.path(g.name()), r.offset, err, end)
	}
	return c, nil
}

// leadsTo is false for an entry that a damaged record had overridden, if anything can tell.
func (s *Store) leadsTo(e *pb.Entry, next *segment) bool {
	s.mu.Lock()
	indexed, held := s.log.spans(e.GetIndex()), s.log.holds(PositionOf(e))
	s.mu.Unlock()
	if indexed || next == nil {
		return held || !indexed
	}
	r, err := s.openSegment(next)
	if err != nil {
		return true // That segment's own turn will come.
	}
	defer r.Close()
	// A partial piece may not have known the term.
	return r.header.Prev == PositionOf(e) || r.header.Prev == Position{Index: e.GetIndex()}
}
