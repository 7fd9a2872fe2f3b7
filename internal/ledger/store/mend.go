package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Open reads only what follows the newest checkpoint. The rest is checked here,
// while the node runs. Committed entries are the same on every node, so a damaged
// segment can be written afresh from another node's.

// Segment names one file of the log.
type Segment struct {
	segment *segment
	Bytes   int64
}

// Segments lists the log's files, oldest first.
func (s *Store) Segments() (list []Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range slices.Concat(s.past, s.segments) {
		list = append(list, Segment{g, g.size})
	}
	return list
}

// Rot is damage that the entries from From to To would mend.
type Rot struct {
	From, To uint64
	Cause    error

	segment *segment
	sound   segmentContent
}

// span returns the index after a segment's last live entry, and the segment that
// takes over there, if any does. Nothing is live in a segment that has been trimmed.
func (s *Store) span(g *segment) (end uint64, next *segment) {
	if g.last > 0 {
		if held, end, next := s.holder(g.first, g.last+1); held == g {
			return end, next
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n := slices.Index(s.segments, g)
	if n < 0 {
		return g.first, nil
	}
	return spanOf(s.segments, n, s.log.last.Index+1)
}

// Inspect reads a segment's entries up to applied, and returns nil if they are sound.
func (s *Store) Inspect(file Segment, applied uint64) (*Rot, error) {
	g := file.segment
	end, next := s.span(g)
	if applied+1 < end {
		end, next = applied+1, nil
	}
	if end <= g.first {
		return nil, nil
	}
	content, cause := s.readSegment(g, end, next)
	if cause == nil {
		return nil, nil
	}
	if err := s.seal(g); err != nil {
		return nil, errors.Join(cause, err)
	}
	if end, _ = s.span(g); end <= g.first {
		return nil, nil // trimmed during the read
	}
	// An entry that was not yet committed may have been overridden beyond the damage.
	from := min(max(content.commit+1, g.first), g.first+uint64(len(content.entries)), end-1)
	content.entries = content.entries[:from-g.first]
	if content.header == nil {
		from = max(from-1, 1) // A new header needs that entry's term.
	}
	return &Rot{From: from, To: end - 1, Cause: cause, segment: g, sound: content}, nil
}

// seal makes sure that nothing more is written to g.
func (s *Store) seal(g *segment) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	last, header := s.segments[len(s.segments)-1], segmentHeader{State: s.state, Prev: s.log.last}
	s.mu.Unlock()
	if g != last || s.active == nil {
		return nil
	}
	return s.rotate(g.created, header)
}

// CopyEntries writes committed entries for another node's Mend.
func (s *Store) CopyEntries(from, to uint64, w io.Writer) error {
	return s.Replay(from, to, copier(w))
}

func copier(w io.Writer) func(*pb.Entry) error {
	var frame []byte
	return func(e *pb.Entry) error {
		frame = appendRecord(frame[:0], State{}, []*pb.Entry{e})
		_, err := w.Write(frame)
		return err
	}
}

// Mend replaces the damaged segment, given what CopyEntries wrote for the rot's
// entries. They must be committed here too.
func (s *Store) Mend(rot *Rot, copied io.Reader) error {
	fetched, err := readCopied(copied, rot.From, rot.To)
	if err != nil {
		return err
	}
	g := rot.segment
	state, _ := s.Durable()
	header := rot.sound.header
	if header == nil {
		header = &segmentHeader{Owner: s.owner, State: state}
		if rot.From < g.first {
			header.Prev, fetched = PositionOf(fetched[0]), fetched[1:]
		}
		header.State.Commit = header.Prev.Index
	}
	entries := slices.Concat(rot.sound.entries, fetched)
	if _, next := s.span(g); !s.leadsTo(entries[len(entries)-1], next) {
		return errors.New("the other node's entries are not those of this log")
	}
	var extents []extent
	var size int64
	return s.publishBy(func(w io.Writer) (_ string, err error) {
		extents, size, err = writeSegment(w, g, *header, state, entries)
		return g.name(), err
	}, func(rename func() error) error {
		return s.swap(rot, rename, extents, size)
	})
}

func readCopied(copied io.Reader, from, to uint64) (entries []*pb.Entry, err error) {
	for index := from; index <= to; index++ {
		payload, err := readFrame(copied)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		_, one, err := parseRecord(payload)
		if err != nil || len(one) != 1 || one[0].GetIndex() != index {
			return nil, errors.Join(fmt.Errorf("entry %d was not sent", index), err)
		}
		entries = append(entries, one[0])
	}
	return entries, nil
}

func writeSegment(w io.Writer, g *segment, header segmentHeader, state State, committed []*pb.Entry) (extents []extent, size int64, err error) {
	frame := preambleFrame(header)
	for {
		if _, err := w.Write(frame); err != nil {
			return nil, 0, err
		}
		if size += int64(len(frame)); len(committed) == 0 {
			return extents, size, nil
		}
		part := Prefix(committed, maxRecord)
		committed, state.Commit = committed[len(part):], part[len(part)-1].GetIndex()
		extents = append(extents, extent{part[0].GetIndex(), g, size})
		frame = appendRecord(frame[:0], state, part)
	}
}

// swap puts the new file and its offsets in place at one moment.
func (s *Store) swap(rot *Rot, rename func() error, extents []extent, size int64) error {
	s.layout.Lock()
	defer s.layout.Unlock()
	if end, _ := s.span(rot.segment); end != rot.To+1 {
		return errors.New("the segment was trimmed or overridden meanwhile")
	}
	if err := rename(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rot.segment.size = size
	s.log.relocate(rot.segment, extents)
	return nil
}

// Checkpoints lists the indexes of the checkpoints, oldest first.
func (s *Store) Checkpoints() (indexes []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.checkpoints {
		indexes = append(indexes, c.Index)
	}
	return indexes
}

// DropCheckpoint deletes a damaged checkpoint, if there is a newer one.
func (s *Store) DropCheckpoint(index uint64) error {
	s.mu.Lock()
	if s.checkpoints[len(s.checkpoints)-1].Index <= index {
		s.mu.Unlock()
		return errors.New("there is no newer checkpoint yet")
	}
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(c checkpoint) bool { return c.Index == index })
	s.mu.Unlock()
	return s.remove(checkpoint{Position: Position{Index: index}}.name())
}
