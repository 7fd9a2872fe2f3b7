package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hopscope/internal/base/roomy"
	"hopscope/internal/ledger"
)

func (n *node) expectNoQuorum(reason string) {
	n.t.Helper()
	if _, err := n.ReadBarrier(n.t.Context()); !errors.Is(err, ledger.ErrNoQuorum) || !strings.Contains(err.Error(), reason) {
		n.t.Fatalf("a read gave %v, not a refusal that mentions %q", err, reason)
	}
}

func (n *node) expectRefusal(reason string) {
	n.t.Helper()
	if err := n.open(); err == nil || !strings.Contains(err.Error(), reason) {
		n.t.Fatalf("starting gave %v, not a refusal that mentions %q", err, reason)
	}
}

// corrupt changes a byte of an entry where it lies on disk.
func (n *node) corrupt(entry string) {
	n.t.Helper()
	segments, err := filepath.Glob(filepath.Join(n.cfg.Dir, "*.log*"))
	check(n.t, err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		check(n.t, err)
		if at := bytes.Index(data, []byte(entry)); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(n.t, err)
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			check(n.t, errors.Join(err, f.Close()))
			return
		}
	}
	n.t.Fatalf("%q is not on disk", entry)
}

func TestClusterFormsOnlyWhenEveryVoterIsUp(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 3)
	nodes[0].start()
	nodes[1].start()
	nodes[0].expectNoQuorum("waiting for " + nodes[2].cfg.Listen)
	if err := nodes[0].Propose([]byte("a")); !errors.Is(err, ledger.ErrNoLeader) {
		t.Errorf("a proposal gave %v", err)
	}
	nodes[2].start()
	nodes[0].commit("a")
}

func TestEachNodeInTurnIsWiped(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	entries := numbered(3)
	for i, n := range nodes {
		n.wipe()
		nodes[(i+1)%3].commit(entries[i])
		n.start()
		n.expect(entries[:i+1]...)
	}
}

func TestOldDiskCannotOutvoteTheOnlyCopy(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	leaderFirst(t, nodes)
	holder, behind, restored := nodes[0], nodes[1], nodes[2]
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(restored.cfg.Dir)))
	behind.stop()
	holder.commit("precious")
	holder.stop()
	restored.stop()
	restored.cfg.Dir = backup
	behind.start()
	restored.start()
	restored.expectNoQuorum("cluster recover")
	behind.expectNoQuorum(holder.cfg.Listen)
	holder.start()
	for _, n := range nodes {
		n.expect("precious")
	}
}

func TestOperatorRecoversABareMajorityThenALoneSurvivor(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[0].commit("a")
	for _, n := range nodes {
		n.stop()
	}
	nodes[0].start()
	nodes[1].start()
	nodes[0].forceRecover("")
	nodes[1].expect("a")
	nodes[0].stop()
	nodes[1].stop()

	nodes[1].cfg.ForceAlone = true
	nodes[1].start()
	nodes[1].expect("a")
	nodes[1].commit("b")
	nodes[0].start()
	nodes[0].expectNoQuorum("another cluster")
	nodes[0].wipe()
	nodes[0].start()
	check(t, nodes[1].AddVoter(t.Context(), "", nodes[0].cfg.Listen))
	nodes[1].stop()
	nodes[1].cfg.ForceAlone = false
	nodes[1].start()
	nodes[0].expect("a", "b")
}

func TestCorruptVoterRepairsItself(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 5)
	entries := numbered(5)
	for _, entry := range entries {
		nodes[0].commit(entry)
	}
	for _, n := range nodes {
		n.stop()
	}
	nodes[0].corrupt(entries[2])
	for _, n := range nodes {
		n.start()
	}
	nodes[0].expect(entries...)
}

func TestLeaderThatFindsRotWhileServingRepairsItself(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	leaderFirst(t, nodes)
	nodes[0].commit("rotten")
	for _, entry := range numbered(34) { // enough to push the first out of memory
		nodes[0].commit(entry + strings.Repeat("x", 1<<20))
	}
	nodes[1].expect("rotten")
	nodes[0].corrupt("rotten")
	nodes[2].wipe()
	nodes[2].start()
	nodes[2].expect("rotten")
	nodes[0].commit("after")
}

func TestCorruptClusterOfOneRefusesToStart(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.start()
	entries := numbered(3)
	for _, entry := range entries {
		n.commit(entry)
	}
	n.stop()
	n.corrupt(entries[1])
	n.expectRefusal(".log at byte")
	n.expectRefusal("--force-alone")
	n.cfg.ForceAlone = true
	n.start()
	n.expect(entries[0])
}

func TestDirectoryIsBoundToItsNodeAndCluster(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	stranger := newNode(t)
	stranger.cfg.Dir = nodes[0].cfg.Dir
	stranger.expectRefusal("another server")
	nodes[0].stop()
	stranger.expectRefusal("belongs to node " + nodes[0].cfg.Listen)

	stranger.cfg.Dir = t.TempDir()
	stranger.start()
	stranger.commit("a")
	stranger.stop()
	nodes[0].cfg.Dir = stranger.cfg.Dir
	nodes[0].expectRefusal("cluster of one")
}

func TestFailedFsyncStopsTheNode(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	n := newNode(t)
	n.cfg.FS = errorfs.Wrap(roomy.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))
	n.start()
	n.commit("a")
	failing.Store(true)
	check(t, n.Propose([]byte("b")))
	eventually(t, "the node to stop", func() bool { return n.Err() != nil })
	if !strings.Contains(n.Err().Error(), "fsync") || n.list.has("b") {
		t.Errorf("stopped with %v; applied the unsynced entry: %v", n.Err(), n.list.has("b"))
	}
}

func TestFullDiskRefusesProposalsButServesReads(t *testing.T) {
	t.Parallel()
	fs, n := vfs.NewMem(), newNode(t)
	n.cfg.FS = fs
	n.start()
	n.commit("a")
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	eventually(t, "a refusal", func() bool { return errors.Is(n.Propose([]byte("b")), ledger.ErrNoSpace) })
	n.expect("a")
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
	n.commit("c")
}

func TestShortNodeGetsAMajorityToCheckpoint(t *testing.T) {
	t.Parallel()
	fs, nodes := vfs.NewMem(), newCluster(t, 3)
	short := nodes[0]
	short.cfg.FS = fs
	for _, n := range nodes {
		n.cfg.Retain = time.Hour
		n.start()
	}
	short.commit("a")
	nodes[1].expect("a")
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 27})
	eventually(t, "the short node to want a checkpoint", func() bool { return short.Status().WantCheckpoint })
	index := short.checkpoint()
	eventually(t, "another to want one", func() bool { return nodes[1].Status().WantCheckpoint })
	if first := short.Status().Disk.First; first != 1 {
		t.Fatalf("trimmed to %d behind a checkpoint that only one node has", first)
	}
	nodes[1].checkpoint()
	if short.Status().Commit == index { // Otherwise an election has added an entry to the segment.
		eventually(t, "trimming", func() bool { return short.Status().Disk.First > 1 })
	}
}

func TestARecoveryThatFailsOnAFullDiskSaysSo(t *testing.T) {
	t.Parallel()
	fs, nodes := vfs.NewMem(), newCluster(t, 2)
	nodes[0].cfg.FS = fs
	for _, n := range nodes {
		n.start()
	}
	nodes[0].commit("a")
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	eventually(t, "a full disk", func() bool { return nodes[0].Status().Disk.Full })
	nodes[1].stop()
	eventually(t, "no leader", func() bool { return nodes[0].Status().Leader == "" })
	if err := nodes[0].ForceRecover(briefly(t), ""); err == nil || !strings.Contains(err.Error(), "disk is full") || strings.Contains(err.Error(), "--force-alone") {
		t.Error(err)
	}
}

func TestARemovedWorkerSaysSoAndJoinsAgainWhenRestarted(t *testing.T) {
	t.Parallel()
	voter, worker := startCluster(t, 1)[0], newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = []string{voter.cfg.Listen}, true
	worker.start()
	worker.commit("a")
	check(t, voter.Remove(t.Context(), "", worker.cfg.Listen))
	eventually(t, "the cause", func() bool { return strings.Contains(worker.Status().Waiting, "was removed") })
	worker.stop()
	worker.start()
	worker.commit("b")
}

func TestAStraysNameMayBeUsedAgain(t *testing.T) {
	t.Parallel()
	fs, n := vfs.NewMem(), newNode(t)
	n.cfg.FS = fs
	n.start()
	folders := map[string]bool{}
	for range 3 {
		check(t, fs.MkdirAll(fs.PathJoin(n.cfg.Dir, "stray-1"), 0o700))
		check(t, n.LeaveInStray("stray-1", "note", nil))
		folder, err := n.Salvaged("stray-1")
		if err != nil || folders[folder] {
			t.Fatalf("it is renamed %s: %v", folder, err)
		}
		folders[folder] = true
	}
}

func TestAVoterWithAFullDiskCannotStandInForOneThatGoes(t *testing.T) {
	t.Parallel()
	fs, nodes := vfs.NewMem(), newCluster(t, 3)
	full := nodes[0]
	full.cfg.FS = fs
	for _, n := range nodes {
		n.start()
	}
	full.commit("a")
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 26})
	eventually(t, "a full disk, and another leader", func() bool {
		s := full.Status()
		return s.Disk.Full && !s.IsLeader && s.Leader != "" && slices.ContainsFunc(nodes[1].Status().Members, func(m ledger.Member) bool { return m.ShortOfDisk })
	})
	nodes[1].commit("b")
	if nodes[1].Leave(briefly(t), func() error { return nil }, func() {}) == nil {
		t.Fatal("a sound voter was drained")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if nodes[1].Remove(ctx, "", nodes[2].cfg.Listen) == nil {
		t.Fatal("a sound voter was removed")
	}
	check(t, nodes[1].Remove(t.Context(), "", full.cfg.Listen))
}

func TestAVoterWithAFullDiskCanGoThoughAnotherIsFull(t *testing.T) {
	t.Parallel()
	nodes, disks := newCluster(t, 3), []*vfs.MemFS{vfs.NewMem(), vfs.NewMem()}
	for i, n := range nodes {
		if i < len(disks) {
			n.cfg.FS = disks[i]
		}
		n.start()
	}
	sound := nodes[2]
	sound.commit("a")
	for _, fs := range disks {
		fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 26})
	}
	eventually(t, "two full disks, and a sound leader", func() bool {
		s := sound.Status()
		return s.IsLeader && len(slices.DeleteFunc(slices.Clone(s.Members), func(m ledger.Member) bool { return !m.ShortOfDisk })) == 2
	})
	check(t, sound.Remove(t.Context(), "", nodes[0].cfg.Listen))
}
