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
	names := segmentNames(slices.Concat(s.past, s.segments))
	for _, a := range s.aside {
		names = append(names, a.name())
	}
	for _, name := range names {
		f, err := files.Open(s.path(name))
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
