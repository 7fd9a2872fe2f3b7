package host

import (
	"context"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

func hostAfter(cuts ...clock.Time) *Host {
	h, s := New(Config{}), state.New()
	for i, cut := range cuts {
		out := s.Apply(state.CutEntry(cut))
		h.Apply(uint64(i+1), s, &out)
	}
	return h
}

func TestASnapshotIsTakenOnlyFromThisNodesHistory(t *testing.T) {
	theirs, err := hostAfter(1, 2, 3).historyAt(t.Context(), 3)
	if err != nil {
		t.Fatal(err)
	}
	for name, h := range map[string]*Host{"same": hostAfter(1, 2, 3, 4), "shorter": hostAfter(1, 2), "forked": hostAfter(1, 2, 5, 6)} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if err := h.checkHistory(ctx, 3, theirs); (err == nil) != (name == "same") {
			t.Errorf("with the %s history: %v", name, err)
		}
		cancel()
	}
}
