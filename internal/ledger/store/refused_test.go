package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestADiskWithFreeBytesIsFullWhileItRefusesWrites(t *testing.T) {
	files, inodes := vfs.NewMem(), true
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	s := started(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && !inodes {
			return syscall.ENOSPC
		}
		return nil
	})))
	s.opts.SegmentBytes = 1 // The next write needs a new file.
	update := []Update{{State: State{Term: 1}, Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}}}}
	for _, inodes = range []bool{false, true} {
		err := s.Write(start, update)
		check(t, s.Trim(start, 0, 0))
		if errors.Is(err, ErrNoSpace) == inodes || s.Disk().Full == inodes {
			t.Errorf("with inodes %v, the write gave %v, and the disk is %+v", inodes, err, s.Disk())
		}
	}
}
