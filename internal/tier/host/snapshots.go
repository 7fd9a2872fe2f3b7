package host

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

const (
	// keepSnapshot lets the nodes that save a checkpoint at one cut share one snapshot, though one is far slower.
	keepSnapshot = 30 * time.Second
	// A node gets applyWait to reach an entry that another has applied.
	applyWait = 5 * time.Second
)

// saves lets a node pack one copy at a time for its checkpoints and stashes, and gather one checkpoint at a time.
type saves struct {
	packs, checkpoints *semaphore.Weighted
	// packing sums the time that packs took, and paused the part of it for which their copies stood still.
	packing, paused atomic.Int64
}

func newSaves() saves {
	return saves{packs: semaphore.NewWeighted(1), checkpoints: semaphore.NewWeighted(1)}
}

// Packing is all the time that this node has spent on packing copies, and the part for which they stood still.
func (h *Host) Packing() (total, paused time.Duration) {
	return time.Duration(h.saves.packing.Load()), time.Duration(h.saves.paused.Load())
}

// snapshot is a packed copy that covers the log up to index. Whoever is given one releases it.
type snapshot struct {
	index uint64
	*ledger.Spool
}

func (h *Host) spool(index uint64, pack func(io.Writer) error) (*snapshot, error) {
	packed, err := h.ledger.Spool(pack)
	if err != nil {
		return nil, err
	}
	return &snapshot{index, packed}, nil
}

// shelf keeps a copy's last snapshot for a while.
type shelf struct {
	// filling is held by whoever makes the next.
	filling sync.Mutex

	mu     sync.Mutex
	kept   *snapshot
	expiry *time.Timer
}

// borrow returns the snapshot if it covers index, or else nil.
func (s *shelf) borrow(index uint64) *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil || s.kept.index < index {
		return nil
	}
	s.kept.Share()
	return s.kept
}

func (s *shelf) keep(next *snapshot) {
	s.clear()
	next.Share()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = next
	s.expiry = time.AfterFunc(keepSnapshot, s.clear)
}

func (s *shelf) clear() {
	s.mu.Lock()
	old := s.kept
	s.kept = nil
	if old != nil {
		s.expiry.Stop()
	}
	s.mu.Unlock()
	if old != nil {
		go old.Release() // A copy must not wait for the disk.
	}
}

// ownSnapshot packs this node's copy for a checkpoint, as of index or later.
func (h *Host) ownSnapshot(ctx context.Context, id tier.ID, index uint64) (*snapshot, error) {
	r := h.runner(id)
	if r == nil || r.sound.Load() == nil {
		return nil, errNoCopy
	}
	if err := h.awaitApplied(ctx, index); err != nil {
		return nil, err
	}
	r.kept.filling.Lock()
	defer r.kept.filling.Unlock()
	if s := r.kept.borrow(index); s != nil {
		return s, nil
	}
	r.kept.clear()
	endTurn, err := h.awaitPackingTurn(ctx, r, index)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	index, pack, err := h.freeze(ctx, r, index)
	if err != nil {
		return nil, err
	}
	s, err := h.spool(index, pack)
	if err == nil {
		r.kept.keep(s)
	}
	return s, err
}

// awaitPackingTurn first lets the copy reach index, so that one that is behind holds up no other. endTurn may be called twice.
func (h *Host) awaitPackingTurn(ctx context.Context, r *runner, index uint64) (endTurn func(), _ error) {
	h.awaitCut(ctx)
	if err := r.visitFrom(ctx, index, func(*tier.Copy, uint64) {}); err != nil {
		return nil, err
	}
	if err := h.saves.packs.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { h.saves.packs.Release(1) }), nil
}

// freeze pauses a copy to take its state, as of the entry at: index or a later one. pack writes that while the copy goes on.
func (h *Host) freeze(ctx context.Context, r *runner, index uint64) (at uint64, pack func(io.Writer) error, _ error) {
	if r == nil || r.sound.Load() == nil {
		return 0, nil, errNoCopy
	}
	if err := h.awaitApplied(ctx, index); err != nil {
		return 0, nil, err
	}
	var covered uint64
	var write func(io.Writer) error
	var pause time.Duration
	err := r.visitFrom(ctx, index, func(c *tier.Copy, reached uint64) {
		began := time.Now()
		covered = reached
		write = c.Snapshot(covered)
		pause = time.Since(began)
	})
	if err != nil {
		return 0, nil, err
	}
	h.saves.paused.Add(int64(pause))
	return covered, func(w io.Writer) error {
		began := time.Now()
		err := write(w)
		h.saves.packing.Add(int64(pause + time.Since(began)))
		return err
	}, nil
}

// awaitCut spares a node under pressure from copying millions of results that wait for one. A full disk may allow none.
func (h *Host) awaitCut(ctx context.Context) {
	cuts := func() (n uint64) {
		h.Inspect(func(b *tier.Book) { n = b.Cuts })
		return n
	}
	ctx, cancel := context.WithTimeout(ctx, state.SlowCutInterval)
	defer cancel()
	for before := cuts(); h.Pressure() > lightPressure && cuts() == before && wait.Sleep(ctx, 5*time.Millisecond); {
		continue
	}
}

func (h *Host) awaitApplied(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, applyWait)
	defer cancel()
	for h.lastApplied() < index {
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			return fmt.Errorf("this node has yet to apply entry %d", index)
		}
	}
	return nil
}
