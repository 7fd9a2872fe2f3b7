package host

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

// After a loss, nodes of one cluster may hold different entries at one index. A snapshot from the wrong history
// would miscount, or skip entries for ever. So one is used only once this node has applied its entry, to the same effect.

// keptPrints is far more entries than a node applies while a snapshot is packed.
const keptPrints = 1 << 17

// imprint stands for the history up to an entry.
type imprint struct{ index, sum uint64 }

// noteApplied needs mu.
func (h *Host) noteApplied(index uint64, s *state.State) {
	var outputs uint64
	for id := range tier.Count {
		outputs += h.book.Shards[id].Seq
	}
	var room [64]byte
	text, summary := room[:0], s.Summary()
	for _, n := range []uint64{summary.Results, uint64(summary.Fingerprint), uint64(summary.Cut), s.Commands, uint64(h.book.Generation), outputs} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	h.applied, h.imprints = index, append(h.imprints[max(0, len(h.imprints)-keptPrints):], imprint{index, xxhash.Sum64(text)})
}

// historyAt waits for an entry, and returns the sum of its imprint.
func (h *Host) historyAt(ctx context.Context, index uint64) (string, error) {
	if err := h.awaitApplied(ctx, index); err != nil {
		return "", err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	at, found := slices.BinarySearchFunc(h.imprints, index, func(p imprint, index uint64) int { return cmp.Compare(p.index, index) })
	if !found {
		return "", fmt.Errorf("this node has not lately applied an entry %d", index)
	}
	return fmt.Sprint(h.imprints[at].sum), nil
}

func (h *Host) checkHistory(ctx context.Context, index uint64, theirs string) error {
	ours, err := h.historyAt(ctx, index)
	if err == nil && ours != theirs {
		err = fmt.Errorf("its entry %d is of another history than this node's", index)
	}
	return err
}
