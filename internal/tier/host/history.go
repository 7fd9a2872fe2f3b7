package host

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

// After a loss, nodes of one cluster may hold different entries at one index. A snapshot from the wrong history
// would miscount, or skip entries for ever. So one is used only once this node has applied its entry, to the same effect.

// keptPrints outlasts a snapshot that is shared, or is of a copy that is behind: two minutes of 3,000 agents' entries, in 32 MiB.
// The oldest are forgotten a page at a time.
const keptPrints, pagePrints = 1 << 21, 1 << 12

var errOtherHistory = errors.New("the two nodes hold different histories of the cluster")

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
	h.applied = index
	if n := len(h.imprints); n == 0 || len(h.imprints[n-1]) == pagePrints {
		h.imprints = append(slices.Delete(h.imprints, 0, max(0, n-keptPrints/pagePrints)), make([]imprint, 0, pagePrints))
	}
	page := &h.imprints[len(h.imprints)-1]
	*page = append(*page, imprint{index, xxhash.Sum64(text)})
}

// historyAt waits for an entry, and returns the sum of its imprint.
func (h *Host) historyAt(ctx context.Context, index uint64) (string, error) {
	if err := h.awaitApplied(ctx, index); err != nil {
		return "", err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	sum, err := h.sumAt(index)
	return fmt.Sprint(sum), err
}

// sumAt needs mu.
func (h *Host) sumAt(index uint64) (uint64, error) {
	n := sort.Search(len(h.imprints), func(n int) bool { return h.imprints[n][0].index > index })
	if n > 0 {
		page := h.imprints[n-1]
		if at, found := slices.BinarySearchFunc(page, index, func(p imprint, index uint64) int { return cmp.Compare(p.index, index) }); found {
			return page[at].sum, nil
		}
	}
	return 0, fmt.Errorf("this node has not lately applied an entry %d", index)
}

func (h *Host) checkHistory(ctx context.Context, index uint64, theirs string) error {
	ours, err := h.historyAt(ctx, index)
	if err == nil && ours != theirs {
		err = errOtherHistory
	}
	return err
}

// Plans and look-ups cannot wait for an entry. So request and answer each name their sender's last, and the node that is further on compares.
const headerApplied = "Hopscope-Applied"

func (h *Host) stampApplied(header http.Header) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.imprints); n > 0 {
		page := h.imprints[n-1]
		last := page[len(page)-1]
		header.Set(headerApplied, fmt.Sprint(last.index, last.sum))
	}
}

func (h *Host) checkApplied(header http.Header) error {
	var theirs imprint
	if stamp := header.Get(headerApplied); stamp == "" {
		return nil
	} else if _, err := fmt.Sscan(stamp, &theirs.index, &theirs.sum); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if theirs.index > h.applied {
		return nil
	}
	ours, err := h.sumAt(theirs.index)
	if err == nil && ours != theirs.sum {
		err = errOtherHistory
	}
	return err
}

// inOneHistory serves only a caller whose history is this node's.
func (h *Host) inOneHistory(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request, id tier.ID) error {
		h.stampApplied(w.Header())
		if err := h.checkApplied(r.Header); err != nil {
			return err
		}
		return serve(w, r, id)
	}
}
