package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestTheOnlyVoterIsNotReplacedBeforeItsOldEntriesAreFetched(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 2)
	old, fresh := nodes[0], nodes[1]
	old.cfg.Peers, old.cfg.Retain, fresh.cfg.Retain = nil, time.Hour, time.Hour
	old.start()
	for _, entry := range numbered(2) { // Two checkpoints leave the first entry where Raft no longer sends it.
		old.commit(entry)
		old.checkpoint()
	}
	old.stop()
	old.cfg.Peers = fresh.cfg.Peers
	old.start()
	release := old.withholdOldEntries()
	fresh.start()
	old.expect()

	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if err := old.Replace(ctx, "", old.cfg.Listen, fresh.cfg.Listen); err == nil {
		t.Fatal("the old voter was let go with the only copy")
	}
	release()
	check(t, old.Replace(t.Context(), "", old.cfg.Listen, fresh.cfg.Listen))
	old.stop()
	check(t, fresh.ReadLog(t.Context(), 1, 1, func(uint64, []byte) error { return nil }))
}

func TestAReplacementIsAVoterBeforeTheOldOneIsAskedAfter(t *testing.T) {
	t.Parallel()
	nodes, needed := newCluster(t, 2), errors.New("it is still needed")
	old, fresh := nodes[0], nodes[1]
	old.cfg.Peers = nil
	old.start()
	old.commit("kept")
	old.stop()
	old.cfg.Peers = fresh.cfg.Peers
	old.cfg.AwaitSpare = func(context.Context, string) error {
		if len(old.Status().Members) == 2 {
			return needed
		}
		return nil
	}
	old.start()
	fresh.start()
	old.expect("kept")
	if err := old.Replace(t.Context(), "", old.cfg.Listen, fresh.cfg.Listen); !errors.Is(err, needed) {
		t.Errorf("it ends in %v", err)
	}
}
