package store

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Scavenge visits every entry that can be read in a directory that no node uses, whether or not it was
// committed or overridden. It goes on past damage, and counts the places where it met any.
func Scavenge(files vfs.FS, dir string, visit func(*pb.Entry) error) (damaged int, err error) {
	s := &Store{opts: Options{FS: files, Dir: dir}}
	if err := s.list(); err != nil {
		return 0, err
	}
	return s.scavenge(slices.Concat(s.past, s.segments), visit)
}

// ScavengeAfter visits, in order and once each, the entries of such a directory that damage has cut off from
// the log that ends at last. It leaves out those that a later term overrode.
func ScavengeAfter(files vfs.FS, dir string, last Position, visit func(*pb.Entry) error) error {
	s := &Store{opts: Options{FS: files, Dir: dir}}
	if err := s.list(); err != nil {
		return err
	}
	past := slices.DeleteFunc(s.past, func(g *segment) bool { return g.last <= last.Index })
	later := slices.Concat(past, s.segments[max(segmentFor(s.segments, last.Index), 0):])
	starts := map[uint64]uint64{} // each term's first entry after last
	_, err := s.scavenge(later, func(e *pb.Entry) error {
		if start, seen := starts[e.GetTerm()]; e.GetIndex() > last.Index && (!seen || e.GetIndex() < start) {
			starts[e.GetTerm()] = e.GetIndex()
		}
		return nil
	})
	if err != nil || len(starts) == 0 {
		return err
	}
	_, err = s.scavenge(later, func(e *pb.Entry) error {
		at := PositionOf(e)
		if at.Index <= last.Index || at.Term < last.Term {
			return nil
		}
		for term, start := range starts {
			if term > at.Term && start <= at.Index {
				return nil
			}
		}
		last = at
		return visit(e)
	})
	return err
}

// scavenge reads the given files, and then those that were set aside.
func (s *Store) scavenge(segments []*segment, visit func(*pb.Entry) error) (damaged int, err error) {
	names := segmentNames(segments)
	for _, a := range s.aside {
		names = append(names, a.name())
	}
	for _, name := range names {
		f, err := s.opts.FS.Open(s.path(name))
		if err != nil {
			return damaged, err
		}
		n, err := scavengeFile(bufio.NewReader(f), visit)
		if damaged += n; errors.Join(err, f.Close()) != nil {
			return damaged, err
		}
	}
	return damaged, nil
}

func scavengeFile(in *bufio.Reader, visit func(*pb.Entry) error) (damaged int, err error) {
	for first, lost := true, false; ; first = false {
		header, err := in.Peek(frameHeader)
		if errors.Is(err, io.EOF) {
			return damaged, nil
		} else if err != nil {
			return damaged, err
		}
		if !soundHeader(header) { // The next frame may start at any byte.
			if _, _ = in.Discard(1); !lost {
				damaged, lost = damaged+1, true
			}
			continue
		}
		var entries []*pb.Entry
		payload, err := readFrame(in)
		if lost = false; err == nil && !first {
			_, entries, err = parseRecord(payload)
		}
		if errors.Is(err, ErrCorrupt) {
			damaged++
		} else if err = errors.Join(err, eachOf(entries, visit)); err != nil {
			return damaged, err
		}
	}
}
