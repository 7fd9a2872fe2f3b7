package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// fallenBehind returns a store of 60 entries, and one that committed 20 of them and has just received a checkpoint at 50.
func fallenBehind(t *testing.T, fs vfs.FS, ownTerm uint64) (leader, s *Store) {
	leader, s = started(t, vfs.NewMem()), started(t, fs)
	write(t, leader, 1, 1, 20)
	write(t, leader, 3, 21, 60)
	save(t, leader, 50, "state")
	write(t, s, ownTerm, 1, 20)
	write(t, s, 2, 21, 24)
	var file bytes.Buffer
	check(t, leader.CopyCheckpoint(50, &file))
	check(t, s.ReceiveCheckpoint(&file))
	return leader, s
}

func install(t *testing.T, s *Store) {
	check(t, s.Write(start, []Update{{State: State{Term: 3}, Install: Position{3, 50}}}))
}

func fillFrom(t *testing.T, s, other *Store) error {
	for gaps := s.Gaps(start); len(gaps) > 0; gaps = s.Gaps(start) {
		var piece bytes.Buffer
		check(t, other.CopyPiece(start, gaps[0].From, gaps[0].To, &piece))
		if _, err := s.Fill(start, gaps[0], &piece); err != nil {
			return err
		}
	}
	return nil
}

func TestACheckpointLeavesTheEntriesBeforeIt(t *testing.T) {
	for _, how := range []string{"installed", "stopped before that", "restarted after it"} {
		fs := vfs.NewMem()
		leader, s := fallenBehind(t, fs, 1)
		if how != "stopped before that" {
			install(t, s)
		}
		if how != "installed" {
			check(t, s.Close())
			s = started(t, fs)
		}
		want, _ := replay(leader, 1, 50)
		if got, err := replay(s, 1, 21); !errors.Is(err, ErrTrimmed) || !slices.Equal(got, want[:20]) {
			t.Errorf("%s: the old entries are %q, and then %v", how, got, err)
		}
		if early, late := s.TermOf(20), s.TermOf(21); early != 1 || late != 3 {
			t.Errorf("%s: the remembered terms are %d and %d", how, early, late)
		}
		check(t, fillFrom(t, s, leader))
		check(t, s.Trim(start.Add(time.Minute), 50, 50))
		if got, err := replay(s, 1, 50); err != nil || !slices.Equal(got, want) || s.Disk().First != 1 {
			t.Errorf("%s: with the gap filled, the entries from %d are %q: %v", how, s.Disk().First, got, err)
		}
		check(t, s.Trim(start.Add(2*time.Hour), 50, 50))
		if s.Disk().First != 51 || s.Gaps(start.Add(2*time.Hour)) != nil {
			t.Errorf("%s: after the retention period it keeps entry %d, or wants it back", how, s.Disk().First)
		}
	}
}

func TestAShortDiskGivesUpThePastAndDoesNotFetchItAgain(t *testing.T) {
	fs := vfs.NewMem()
	_, s := fallenBehind(t, fs, 1)
	install(t, s)
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	check(t, s.Trim(start, 50, 50))
	if _, err := replay(s, 20, 20); !errors.Is(err, ErrTrimmed) || s.Gaps(start) != nil {
		t.Errorf("an old entry gave %v, and the gaps are %v", err, s.Gaps(start))
	}
}

func TestThePastHoldsOneHistory(t *testing.T) {
	leader, s := fallenBehind(t, vfs.NewMem(), 2)
	install(t, s)
	other := started(t, vfs.NewMem())
	write(t, other, 2, 1, 50)
	if err := fillFrom(t, s, other); !errors.Is(err, ErrDiverged) {
		t.Errorf("another history's entries gave %v", err)
	}
	check(t, fillFrom(t, s, leader))
	if _, err := replay(s, 1, 50); !errors.Is(err, ErrDiverged) {
		t.Errorf("its own entries of another history gave %v", err)
	}
}

func TestScavengingGoesOnPastDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 12)
	f, err := fs.OpenReadWrite(s.path(s.segments[0].name()), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte("rot"), s.log.extents[0].offset)
	check(t, errors.Join(err, f.Close(), s.Close()))
	var found []uint64
	damaged, err := Scavenge(fs, "/data", func(e *pb.Entry) error {
		found = append(found, e.GetIndex())
		return nil
	})
	if damaged != 1 || err != nil || len(found) != 11 || found[0] != 2 {
		t.Errorf("found %v and %d damaged places: %v", found, damaged, err)
	}
}

func TestADamagedPieceIsTakenOnlyAsALastResortAndCanBeMended(t *testing.T) {
	for _, inHeader := range []bool{false, true} {
		sound, s := fallenBehind(t, vfs.NewMem(), 1)
		install(t, s)
		rotten, _ := fallenBehind(t, vfs.NewMem(), 1)
		g, _, _ := rotten.holder(50, 51)
		f, err := rotten.opts.FS.OpenReadWrite(rotten.path(g.name()), vfs.WriteCategoryUnspecified)
		check(t, err)
		where, _ := rotten.log.locate(50)
		if inHeader {
			where.offset = frameHeader
		}
		_, err = f.WriteAt([]byte("rot"), where.offset)
		check(t, errors.Join(err, f.Close()))
		if err := fillFrom(t, s, rotten); !errors.Is(err, ErrPartial) {
			t.Fatalf("a damaged piece gave %v", err)
		}
		var piece bytes.Buffer
		gap := s.Gaps(start)[0]
		gap.AsIs = true
		check(t, rotten.CopyPiece(start, gap.From, gap.To, &piece))
		_, err = s.Fill(start, gap, &piece)
		check(t, errors.Join(err, fillFrom(t, s, rotten)))
		if _, err := replay(s, 1, 50); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrDiverged) {
			t.Errorf("the damage shows as %v", err)
		}
		for _, file := range s.Segments() {
			if rot, _ := s.Inspect(file, 50); rot != nil {
				check(t, sound.CopyEntries(rot.From, rot.To, &piece))
				check(t, s.Mend(rot, &piece))
			}
		}
		want, _ := replay(sound, 1, 50)
		if got, err := replay(s, 1, 50); err != nil || !slices.Equal(got, want) {
			t.Errorf("once mended, it has %q: %v", got, err)
		}
	}
}
