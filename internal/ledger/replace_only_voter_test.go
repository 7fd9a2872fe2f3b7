package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/store"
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
	old.withholdOldEntries()
	fresh.start()
	old.expect()

	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	var wrong error
	if err := old.Replace(ctx, "", old.cfg.Listen, fresh.cfg.Listen); err != nil {
		t.Log("the replacement gave:", err)
	} else if err := fresh.ReadLog(ctx, 1, 1, func(uint64, []byte) error { return nil }); errors.Is(err, store.ErrTrimmed) {
		wrong = fmt.Errorf("the old voter was let go, and the new one cannot read the log: %w", err)
	}
	knownbug.MayShow(t, wrong)
}
