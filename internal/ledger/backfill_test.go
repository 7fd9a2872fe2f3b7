package ledger_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/ledger"
)

func TestReadingTheLogNeverStopsShort(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1)[0]
	var last atomic.Uint64
	to, ended := n.Status().Applied+2, make(chan error)
	go func() {
		ended <- n.ReadLog(t.Context(), 1, to, func(index uint64, _ []byte) error { last.Store(index); return nil })
	}()
	n.commit("a")
	n.commit("b")
	if err := <-ended; err != nil || last.Load() != to {
		t.Errorf("it ended at entry %d of %d with %v", last.Load(), to, err)
	}
}

func TestRollingRestartsLeaveEveryEntryOnEveryNode(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 3)
	for _, n := range nodes {
		n.cfg.Retain = time.Hour
		n.start()
	}
	entries := numbered(9)
	for i, away := range nodes {
		away.expect()
		away.stop()
		rest := slices.Delete(slices.Clone(nodes), i, i+1)
		for _, entry := range entries[3*i : 3*i+3] {
			rest[0].commit(entry)
			for _, n := range rest {
				n.expect(entry)
				n.checkpoint()
			}
		}
		time.Sleep(time.Second) // for the trimmers, which show nothing
		away.start()
		away.expect(entries[:3*i+3]...)
	}
	for _, n := range nodes {
		n.awaitRawLog(entries)
	}

	// A wiped node fetches them too, so that it can mend the others' rot.
	nodes[0].wipe()
	nodes[0].start()
	nodes[0].awaitRawLog(entries)
	for _, n := range nodes[1:] {
		n.corrupt(entries[0])
	}
	for _, n := range nodes[1:] {
		found := n.Scrub(t.Context(), ledger.Scrubber{Checked: func(int64) {}, Checkpoint: func(context.Context) error { return errors.ErrUnsupported }})
		if len(found) != 1 || found[0].Unrepaired != nil {
			t.Errorf("the scrub found %v", found)
		}
		n.awaitRawLog(entries)
	}
}

func (n *node) awaitRawLog(want []string) {
	eventually(n.t, "every entry on "+n.cfg.Listen, func() bool {
		var raw []string
		err := n.ReadLog(n.t.Context(), 1, n.Status().Applied, func(_ uint64, data []byte) error {
			raw = append(raw, string(data))
			return nil
		})
		return err == nil && slices.Equal(slices.Compact(raw), want)
	})
}
