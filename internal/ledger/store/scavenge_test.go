package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestEntriesBeyondDamageComeInOrderWithoutThoseOverridden(t *testing.T) {
	for _, restarted := range []bool{false, true} { // A start sets them aside.
		fs := vfs.NewMem()
		s := started(t, fs)
		s.opts.SegmentBytes = 1 << 20
		write(t, s, 1, 1, 2)
		third := s.segments[0].size
		write(t, s, 1, 3, 7)
		s.opts.SegmentBytes = 1
		write(t, s, 1, 8, 12)
		write(t, s, 2, 6, 8)
		f, err := fs.OpenReadWrite(s.path(s.segments[0].name()), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = f.WriteAt([]byte("rot"), third)
		check(t, errors.Join(err, f.Close(), s.Close()))
		if restarted {
			check(t, started(t, fs).Close())
		}
		var found []Position
		check(t, ScavengeAfter(fs, "/data", Position{1, 2}, func(e *pb.Entry) error {
			found = append(found, PositionOf(e))
			return nil
		}))
		if want := []Position{{1, 4}, {1, 5}, {2, 6}, {2, 7}, {2, 8}}; !slices.Equal(found, want) {
			t.Errorf("restarted %v: found %v", restarted, found)
		}
	}
}
