package ledger_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestANodeStaysUntilItHasHandedOverItsStrayLog(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	holder, ready := nodes[0], func() error { return nil }
	holder.stop()
	check(t, os.Mkdir(filepath.Join(holder.cfg.Dir, "stray-1"), 0o700))
	holder.start()
	holder.expect()
	eventually(t, "a refusal", func() bool {
		err := holder.Leave(briefly(t), ready, func() {})
		if err == nil {
			t.Fatal("it was drained")
		}
		return strings.Contains(err.Error(), "stray")
	})
	if nodes[1].Remove(briefly(t), "", holder.cfg.Listen) == nil {
		t.Fatal("it was removed")
	}
	holder.SalvageFailed("stray-1", errors.New("unreadable"))
	if err := holder.Leave(briefly(t), ready, func() {}); err == nil || !strings.Contains(err.Error(), "stray-1") {
		t.Fatalf("after a failed salvage, it does not refuse by name: %v", err)
	}
	eventually(t, "another node to refuse by name", func() bool {
		err := nodes[1].Remove(briefly(t), "", holder.cfg.Listen)
		if err == nil {
			t.Fatal("it was removed")
		}
		return strings.Contains(err.Error(), "stray-1 cannot be handed over")
	})
	check(t, os.WriteFile(filepath.Join(holder.cfg.Dir, "stray-1.tar.gz"), nil, 0o600))
	_, err := holder.Salvaged("stray-1")
	check(t, err)
	eventually(t, "leave to go", func() bool { return holder.Leave(briefly(t), ready, func() {}) == nil })
}

func TestSoundEntriesBeforeLastingRotAreFetched(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 2)
	old, fresh := nodes[0], nodes[1]
	old.cfg.Peers, old.cfg.Retain, fresh.cfg.Retain = nil, time.Hour, time.Hour
	for _, entry := range numbered(4) { // Each start begins a file.
		old.start()
		old.commit(entry)
		old.checkpoint()
		old.stop()
	}
	old.corrupt("entry 1")
	old.cfg.Peers = fresh.cfg.Peers
	old.start()
	fresh.start()
	old.expect()
	check(t, old.AddVoter(t.Context(), "", fresh.cfg.Listen))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	check(t, fresh.Remove(ctx, "", old.cfg.Listen))
	old.stop()
	var kept []string
	for index := uint64(1); index <= fresh.Status().Applied; index++ {
		_ = fresh.ReadLog(ctx, index, index, func(_ uint64, data []byte) error { // The rotten file fails.
			kept = append(kept, string(data))
			return nil
		})
	}
	if want := slices.Delete(numbered(4), 1, 2); !slices.Equal(kept, want) {
		t.Errorf("it has %q, not %q", kept, want)
	}
}

func TestRetentionGoesByTheAgreedTime(t *testing.T) {
	t.Parallel()
	var later, agreed atomic.Bool
	n := newNode(t)
	n.cfg.Retain, n.cfg.Clock = time.Hour, func() (clock.Time, bool) {
		if later.Load() {
			return clock.Now().Add(2 * time.Hour), agreed.Load()
		}
		return clock.Now(), false
	}
	for _, entry := range numbered(3) { // Each start begins a file.
		n.stop()
		n.start()
		n.commit(entry)
		n.checkpoint()
	}
	later.Store(true)
	time.Sleep(time.Second)
	if first := n.Status().Disk.First; first != 1 {
		t.Fatalf("one node's clock trimmed the entries before %d", first)
	}
	agreed.Store(true)
	eventually(t, "a trim", func() bool { return n.Status().Disk.First > 1 })
}

func TestALeapOfClusterTimeAgesNothing(t *testing.T) {
	t.Parallel()
	var leaps atomic.Int64
	n := newNode(t)
	n.cfg.Retain, n.cfg.Clock = time.Hour, func() (clock.Time, bool) {
		return clock.Now().Add(time.Duration(leaps.Load()) * 48 * time.Hour), true
	}
	for _, entry := range numbered(3) { // Each start begins a file.
		n.stop()
		n.start()
		n.commit(entry)
		n.checkpoint()
	}
	eventually(t, "the time to be noted", func() bool {
		_, err := os.Stat(filepath.Join(n.cfg.Dir, "LEAPS"))
		return err == nil
	})
	keeps := func(when string) {
		time.Sleep(time.Second)
		if first := n.Status().Disk.First; first != 1 {
			t.Fatalf("a leap %s trimmed the entries before %d", when, first)
		}
	}
	leaps.Add(1)
	keeps("while it ran")
	n.stop()
	leaps.Add(1)
	n.start()
	keeps("while it was down")
}

func TestRemovalsAskedTogetherLeaveACopyOfOldEntries(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 3)
	for _, n := range nodes {
		n.cfg.Retain = time.Hour
		n.start()
	}
	holders, wiped := nodes[:2], nodes[2]
	for _, entry := range numbered(3) {
		nodes[0].commit(entry)
		for _, n := range nodes {
			n.expect(entry)
			n.checkpoint()
		}
		for _, n := range nodes {
			n.stop()
			n.start()
		}
	}
	for _, n := range holders {
		n.expect()
		n.withholdOldEntries()
	}
	wiped.wipe()
	wiped.start()
	wiped.expect()
	eventually(t, "a gap", func() bool { return wiped.Status().Disk.Filling })
	time.Sleep(time.Second) // Each node has then heard the others' figures.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 2)
	for _, n := range holders {
		go func() { ended <- wiped.Remove(ctx, "", n.cfg.Listen) }()
	}
	check(t, <-ended)
	time.AfterFunc(4*time.Second, cancel)
	if <-ended == nil {
		t.Error("both copies were removed")
	}
}

func TestARemovalLooksAgainIfAVoterThatItCountedOnHasLeft(t *testing.T) {
	t.Parallel()
	nodes, needed := startCluster(t, 4), errors.New("it is still needed")
	asker, first, second := nodes[0], nodes[2].cfg.Listen, nodes[3].cfg.Listen
	asked := 0
	asker.stop()
	asker.cfg.AwaitSpare = func(ctx context.Context, _ string) error {
		if asked++; asked > 1 {
			return needed
		}
		return nodes[1].Remove(ctx, "", first)
	}
	asker.start()
	asker.expect()
	if err := asker.Remove(t.Context(), "", second); !errors.Is(err, needed) {
		t.Errorf("the removal ends in %v", err)
	}
	if err := asker.AddWorker(t.Context(), "", second); !errors.Is(err, needed) {
		t.Errorf("taking its vote ends in %v", err)
	}
}
