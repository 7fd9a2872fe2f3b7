package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func spoil(t *testing.T, s *Store, name string, offset int64) {
	f, err := s.opts.FS.OpenReadWrite(s.path(name), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte("rot"), offset)
	check(t, errors.Join(err, f.Close()))
}

func isOnDisk(t *testing.T, fs vfs.FS, index uint64) (found bool) {
	_, err := Scavenge(fs, "/data", func(e *pb.Entry) error {
		found = found || e.GetIndex() == index
		return nil
	})
	check(t, err)
	return found
}

func TestEntriesThatDamageCutsOffAreKeptLikeAnyOthers(t *testing.T) {
	const entry = 20
	for what, damaged := range map[string]func(vfs.FS) *Store{
		"a record": func(fs vfs.FS) *Store {
			s := started(t, fs)
			write(t, s, 1, 1, entry)
			spoil(t, s, s.segments[0].name(), s.log.extents[0].offset)
			return s
		},
		"the only checkpoint": func(fs vfs.FS) *Store {
			_, s := fallenBehind(t, fs, 1)
			install(t, s)
			spoil(t, s, s.checkpoints[0].name(), 0)
			return s
		},
	} {
		for why, end := range map[string]func(*Store, *vfs.MemFS) error{
			"the retention period": func(s *Store, _ *vfs.MemFS) error { return s.Trim(start.Add(time.Hour), 1, 0) },
			"a shortage": func(s *Store, fs *vfs.MemFS) error {
				fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
				return s.Trim(start, 0, 0)
			},
		} {
			fs := vfs.NewMem()
			s := damaged(fs)
			for _, first := range []bool{true, false} {
				check(t, s.Close())
				s = started(t, fs)
				check(t, s.Trim(start.Add(time.Minute), 1, 0))
				if kept := isOnDisk(t, fs, entry); !kept || s.Damaged() != first {
					t.Fatalf("rot in %s: the entry is kept: %v; the damage is %v", what, kept, s.Damage())
				}
			}
			if check(t, end(s, fs)); isOnDisk(t, fs, entry) {
				t.Errorf("rot in %s: the entry outlasts %s", what, why)
			}
		}
	}
}

func TestAWrongClockAtAStartDeletesNothingThatWasSetAside(t *testing.T) {
	const entry, day = 20, 24 * time.Hour
	for _, wrong := range []time.Duration{day, -day} {
		fs := vfs.NewMem()
		s := started(t, fs)
		write(t, s, 1, 1, entry)
		s.NoteTime(start, start)
		check(t, s.Trim(start, 0, 0))
		spoil(t, s, s.segments[0].name(), s.log.extents[0].offset)
		check(t, s.Close())
		s, err := Open(options(fs))
		check(t, err)
		check(t, s.Start(start.Add(min(wrong, 0)), Owner{Addr: "a:1"}))
		check(t, s.Trim(start.Add(wrong), 0, 0))
		check(t, s.Trim(start.Add(time.Minute), 1, 0))
		if !s.Damaged() || !isOnDisk(t, fs, entry) {
			t.Errorf("with a clock that is off by %v the entry is gone; the damage is %v", wrong, s.Damage())
		}
	}
}

func TestWhatFollowsDamageInItsOwnFileIsSetAside(t *testing.T) {
	for _, more := range []bool{false, true} {
		fs := vfs.NewMem()
		s := started(t, fs)
		s.opts.SegmentBytes = 1 << 20
		write(t, s, 1, 1, 3)
		damaged, at := s.segments[0].name(), s.log.extents[1].offset
		if more {
			check(t, s.Close())
			s = started(t, fs)
			write(t, s, 1, 4, 5)
		}
		spoil(t, s, damaged, at)
		check(t, s.Close())
		s = started(t, fs)
		check(t, fs.MkdirAll("/stray", 0o700))
		for _, a := range s.aside {
			check(t, fs.Rename(s.path(a.name()), "/stray/"+a.name()))
		}
		found := false
		_, err := Scavenge(fs, "/stray", func(e *pb.Entry) error {
			found = found || e.GetIndex() == 3
			return nil
		})
		if err != nil || !found {
			t.Errorf("with a later file: %v; the entry after the damage is set aside: %v; %v", more, found, err)
		}
	}
}
