package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestATermsOpeningOutlastsItsEntriesAndTellsLogsApart(t *testing.T) {
	fs := vfs.NewMem()
	old := started(t, fs)
	write(t, old, 1, 1, 3)
	write(t, old, 2, 4, 40)
	write(t, old, 3, 41, 80)
	save(t, old, 80, "state")
	check(t, old.Close())
	old = started(t, fs)
	if first, _ := old.FirstIndex(); first < 41 {
		t.Fatalf("the log still begins at %d", first)
	}

	restored := started(t, vfs.NewMem())
	differ := func() bool { return old.OpeningOf(2).Contradicts(restored.OpeningOf(2)) }
	write(t, restored, 1, 1, 3)
	if write(t, restored, 2, 4, 5); differ() {
		t.Error("a shorter log of the same history differs")
	}
	other := &pb.Entry{Term: new(uint64(2)), Index: new(uint64(6)), Data: []byte("another history's")}
	check(t, restored.Write(start, []Update{{State: State{Term: 2}, Entries: []*pb.Entry{other}}}))
	if !differ() {
		t.Error("another history passes for the same")
	}
	if write(t, restored, 4, 6, 7); differ() {
		t.Error("an entry that was overridden still counts")
	}
}
