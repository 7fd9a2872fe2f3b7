package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/model/clock"
)

// A segment's name holds all that trimming needs, so that old ones stay unread.
const segmentName = "%010d-%d-%d.log"

// A segment holds entries from first until a later segment takes over.
type segment struct {
	seq, first uint64
	created    clock.Time
	size       int64
	// Only a file of the past has these: see past.go.
	last  uint64
	ended clock.Time
}

type segmentHeader struct {
	Owner Owner    `json:"owner"`
	State State    `json:"state"`
	Prev  Position `json:"prev"`
	// Fresh supersedes every earlier segment: the log starts again from a checkpoint. Their entries up to Kept are committed.
	Fresh bool   `json:"fresh,omitempty"`
	Kept  uint64 `json:"kept,omitempty"`
}

func (g *segment) name() string {
	const ms = clock.Time(time.Millisecond)
	if g.last > 0 {
		return fmt.Sprintf(pastName, g.seq, g.first, int64(g.created/ms), g.last, int64(g.ended/ms))
	}
	return fmt.Sprintf(segmentName, g.seq, g.first, int64(g.created/ms))
}

func parseSegmentName(name string) (*segment, bool) {
	var g segment
	_, err := fmt.Sscanf(name, segmentName, &g.seq, &g.first, &g.created)
	g.created *= clock.Time(time.Millisecond)
	return &g, err == nil && g.name() == name
}

func segmentNames(segments []*segment) []string {
	var names []string
	for _, g := range segments {
		names = append(names, g.name())
	}
	return names
}

// segmentFor returns the place of the newest segment that could hold entry i, or -1.
func segmentFor(segments []*segment, i uint64) int {
	n := len(segments) - 1
	for n >= 0 && segments[n].first > i {
		n--
	}
	return n
}

// segmentReader reads a segment from its start.
type segmentReader struct {
	io.Closer
	in     *bufio.Reader
	header segmentHeader
	offset int64 // the end of the last sound record
}

func (s *Store) openSegment(g *segment) (*segmentReader, error) {
	f, err := s.opts.FS.Open(s.path(g.name()))
	if err != nil {
		return nil, err
	}
	r := &segmentReader{Closer: f, in: bufio.NewReader(f)}
	if r.header, r.offset, err = readPreamble[segmentHeader](r.in); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", s.path(g.name()), err), f.Close())
	}
	return r, nil
}

// each visits records until one is missing or unsound.
func (r *segmentReader) each(visit func(offset int64, state State, entries []*pb.Entry)) error {
	for {
		payload, err := readFrame(r.in)
		if errors.Is(err, ErrCorrupt) {
			return nil
		} else if err != nil {
			return err
		}
		state, entries, err := parseRecord(payload)
		if err != nil {
			return err
		}
		visit(r.offset, state, entries)
		r.offset += int64(frameHeader + len(payload))
	}
}

// continues reports whether a sound record follows the one that stopped each.
func (r *segmentReader) continues() bool {
	_, err := readFrame(r.in)
	return err == nil
}

// readExtent returns every entry of one record.
func (s *Store) readExtent(e extent) ([]*pb.Entry, error) {
	f, err := s.opts.FS.Open(s.path(e.segment.name()))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	payload, err := readFrame(io.NewSectionReader(f, e.offset, 1<<62))
	if err != nil {
		return nil, fmt.Errorf("%s at byte %d: %w", s.path(e.segment.name()), e.offset, err)
	}
	_, entries, err := parseRecord(payload)
	return entries, err
}
