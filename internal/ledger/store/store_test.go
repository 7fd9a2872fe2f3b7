package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/model/clock"
)

const start = clock.Time(1_800_000_000 * time.Second)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func options(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/data", Retain: time.Hour, SegmentBytes: 300, TailBytes: 1}
}

func started(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(options(fs))
	check(t, err)
	check(t, s.Start(start, Owner{Addr: "a:1"}))
	return s
}

func text(term, index uint64) string { return fmt.Sprintf("entry %d of term %d", index, term) }

// write appends entries from..to, one record each.
func write(t testing.TB, s *Store, term, from, to uint64) {
	t.Helper()
	for i := from; i <= to; i++ {
		e := &pb.Entry{Term: &term, Index: new(i), Data: []byte(text(term, i))}
		check(t, s.Write(start, []Update{{State: State{Term: term, Commit: from - 1}, Entries: []*pb.Entry{e}}}))
	}
}

func save(t testing.TB, s *Store, index uint64, state string) {
	t.Helper()
	check(t, s.SaveCheckpoint(index, func(w io.Writer) error {
		_, err := io.WriteString(w, state)
		return err
	}))
}

func replay(s *Store, from, to uint64) (texts []string, err error) {
	err = s.Replay(from, to, func(e *pb.Entry) error {
		texts = append(texts, string(e.GetData()))
		return nil
	})
	return texts, err
}

func TestLaterEntriesOverrideEarlierAcrossSegments(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 20)
	write(t, s, 2, 6, 9)
	write(t, s, 3, 9, 10)
	var want []string
	for i, term := range []uint64{1, 1, 1, 1, 1, 2, 2, 2, 3, 3} {
		want = append(want, text(term, uint64(i+1)))
	}
	for range 2 {
		if _, last := s.Durable(); last != (Position{3, 10}) {
			t.Errorf("the log ends at %v", last)
		}
		if got, err := replay(s, 1, 10); err != nil || !slices.Equal(got, want) {
			t.Errorf("replay gave %q, %v", got, err)
		}
		for i := range uint64(10) {
			if got, err := s.Entries(i+1, 11, math.MaxUint64); err != nil || string(got[0].GetData()) != want[i] {
				t.Errorf("entry %d is %v, %v", i+1, got, err)
			}
		}
		check(t, s.Close())
		s = started(t, fs)
	}
}

// intactOrReported fails if a directory has lost some of 12 entries without saying so.
func intactOrReported(t *testing.T, fs vfs.FS, what string) (reported bool) {
	t.Helper()
	s, err := Open(options(fs))
	check(t, err)
	defer s.Close()
	if s.Damage() != nil {
		return true
	}
	at, _ := s.Checkpoint()
	got, err := replay(s, at.Index+1, 12)
	if _, last := s.Durable(); err != nil || last.Index != 12 || got[len(got)-1] != text(1, 12) {
		t.Fatalf("%s went unnoticed: the log ends at %v: %v", what, last, err)
	}
	return false
}

func TestNoDamageIsSilent(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := started(t, fs)
	write(t, s, 1, 1, 12)
	save(t, s, 5, "state")
	check(t, s.Close())
	names, err := fs.List("/data")
	check(t, err)
	reports := 0
	for _, name := range names {
		path := "/data/" + name
		data, err := fs.UnsafeGetFileDataBuffer(path)
		check(t, err)
		replace := func(content []byte) {
			f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = f.Write(slices.Clone(content))
			check(t, err)
		}
		for at := range data {
			flipped := slices.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			for what, content := range map[string][]byte{"a flipped bit": flipped, "a cut": data[:at]} {
				if replace(content); intactOrReported(t, fs, fmt.Sprintf("%s at byte %d of %s", what, at, name)) {
					reports++
				}
			}
		}
		check(t, fs.Remove(path))
		intactOrReported(t, fs, "the loss of "+name)
		replace(data)
	}
	if reports == 0 || intactOrReported(t, fs, "nothing") {
		t.Errorf("%d reports, or one for the sound directory", reports)
	}
}

func TestTornTailIsNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 12)
	record := appendRecord(nil, State{Term: 1}, []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(13)), Data: []byte("torn")}})
	_, err := s.active.WriteAt(record[:len(record)-2], s.segments[len(s.segments)-1].size)
	check(t, errors.Join(err, s.Close()))
	for range 2 {
		if intactOrReported(t, fs, "a torn tail") {
			t.Fatal("a torn tail was taken for damage")
		}
		check(t, started(t, fs).Close())
	}
}

func TestTrimWaitsForMajorityThenRetentionOrShortage(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 60)
	save(t, s, 20, "old")
	save(t, s, 40, "new")
	plenty := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}
	for _, step := range []struct {
		why          string
		after        time.Duration
		covered      uint64
		usage        vfs.DiskUsage
		lowest, most uint64
	}{
		{"within the retention period", time.Minute, 40, plenty, 1, 1},
		{"no majority has a checkpoint", 2 * time.Hour, 0, plenty, 1, 1},
		{"a majority has an early one", 2 * time.Hour, 10, plenty, 2, 11},
		{"the spare checkpoint keeps its log", 2 * time.Hour, 40, plenty, 12, 21},
		{"shortage does not excuse the majority", time.Minute, 20, vfs.DiskUsage{TotalBytes: 1 << 30}, 12, 21},
		{"the disk is short", time.Minute, 40, vfs.DiskUsage{TotalBytes: 1 << 30}, 22, 41},
	} {
		fs.TestingSetDiskUsage(step.usage)
		check(t, s.Trim(start.Add(step.after), step.covered, 60))
		disk := s.Disk()
		if disk.First < step.lowest || disk.First > step.most || disk.Full != (step.usage != plenty) {
			t.Errorf("%s: %+v", step.why, disk)
		}
		if got, err := replay(s, disk.First, 60); err != nil || got[0] != text(1, disk.First) {
			t.Errorf("%s: replay gave %q, %v", step.why, got, err)
		}
	}
	if _, err := replay(s, 1, 60); !errors.Is(err, ErrTrimmed) {
		t.Errorf("replaying trimmed entries gave %v", err)
	}
}

func TestAHoldKeepsTheLogForAnAudit(t *testing.T) {
	s := started(t, vfs.NewMem())
	write(t, s, 1, 1, 60)
	save(t, s, 20, "old")
	save(t, s, 40, "new")
	release := s.Hold()
	for _, held := range []bool{true, false} {
		check(t, s.Trim(start.Add(2*time.Hour), 40, 60))
		if _, err := replay(s, 1, 60); (err == nil) != held {
			t.Errorf("held is %v, and the replay gave %v", held, err)
		}
		release()
	}
}

func TestCheckpointTravelsWholeOrNotAtAll(t *testing.T) {
	from, to := started(t, vfs.NewMem()), started(t, vfs.NewMem())
	write(t, from, 2, 1, 5)
	state := strings.Repeat("0123456789", chunkBytes/3)
	save(t, from, 5, state)
	var file bytes.Buffer
	check(t, from.CopyCheckpoint(5, &file))
	flipped := slices.Clone(file.Bytes())
	flipped[len(flipped)/2]++
	for _, bad := range [][]byte{flipped, file.Bytes()[:file.Len()-frameHeader]} {
		if err := to.ReceiveCheckpoint(bytes.NewReader(bad)); !errors.Is(err, ErrCorrupt) || to.OldestCheckpoint() != 0 {
			t.Errorf("a damaged checkpoint gave %v", err)
		}
	}
	check(t, to.ReceiveCheckpoint(&file))
	check(t, to.Write(start, []Update{{State: State{Term: 2}, Install: Position{2, 5}}}))
	write(t, to, 2, 6, 6)
	check(t, to.ReadCheckpoint(5, func(r io.Reader) error {
		got, err := io.ReadAll(r)
		if string(got) != state {
			t.Error("the state differs")
		}
		return err
	}))
}

func TestNewerFormatIsRefusedNotRepaired(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	_, err := s.active.WriteAt(newFrame([]byte(`{"format":5,"header":[]}`)), 0)
	check(t, errors.Join(err, s.Close()))
	if _, err := Open(options(fs)); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	s, err := Open(Options{FS: vfs.Default, Dir: b.TempDir()})
	check(b, err)
	check(b, s.Start(start, Owner{}))
	defer s.Close()
	state := strings.Repeat("x", 300<<20)
	b.SetBytes(int64(len(state)))
	for index := uint64(1); b.Loop(); index++ {
		write(b, s, 1, index, index)
		save(b, s, index, state)
		check(b, s.ReadCheckpoint(index, drain))
		check(b, s.Trim(start, index, index))
	}
}

func TestAStashNeverFillsTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 5)
	// The reserve is 1 MiB, so this is short, and 1 MiB above tight.
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 12 << 20, AvailBytes: 3 << 20})
	check(t, s.SaveStash("small", 5, writing(make([]byte, 1<<20))))
	if err := s.SaveStash("large", 5, writing(make([]byte, 1<<20+1))); !errors.Is(err, ErrNoSpace) || s.Stashed("large") != 0 {
		t.Errorf("a stash that leaves too little room gave %v", err)
	}
}

func TestStashIsFoundOnlyBesideTheLogThatBuiltIt(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 5)
	check(t, s.SaveStash("early", 2, writing([]byte("two"))))
	check(t, s.SaveStash("late", 5, writing([]byte("five"))))
	if s.SaveStash("ahead", 6, nil) == nil {
		t.Error("an entry that the log lacks was stashed")
	}
	write(t, s, 2, 4, 6)
	check(t, s.Close())
	s = started(t, fs)
	if early, late, none := s.Stashed("early"), s.Stashed("late"), s.Stashed("ahead"); early != 2 || late != 0 || none != 0 {
		t.Errorf("the stashes are of entries %d, %d and %d", early, late, none)
	}
	var content bytes.Buffer
	check(t, s.ReadStash("early", func(r io.Reader) error {
		_, err := content.ReadFrom(r)
		return err
	}))
	if content.String() != "two" {
		t.Errorf("read %q", &content)
	}
	if check(t, s.DropStash("early")); s.Stashed("early") != 0 {
		t.Error("a dropped stash is still there")
	}
}
