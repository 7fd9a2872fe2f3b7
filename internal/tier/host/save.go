package host

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/tier"
)

const (
	// fetchAhead snapshots are made and fetched at once for a checkpoint. The sooner all have come, the fewer entries it must hold.
	fetchAhead = 3
	// mostTries at a shard's two copies outlast a solver that is two minutes behind.
	mostTries = 3
)

// Save writes a checkpoint that starts from the entry at index, with every shard, wherever it runs.
// It returns the bytes of the shards that it fetched, even if it then failed. They wait on disk until the last has come.
func (h *Host) Save(ctx context.Context, index uint64, c *tier.Checkpoint) (size int64, err error) {
	<-h.started
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.Broken():
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := h.saves.checkpoints.Acquire(ctx, 1); err != nil {
		return 0, cmp.Or(c.Err(), err)
	}
	defer h.saves.checkpoints.Release(1)
	snapshots, err := h.gather(ctx, index, c)
	var last uint64
	for _, s := range snapshots {
		defer s.Release()
		size += s.Size()
		last = max(last, s.index)
	}
	if err != nil {
		return size, cmp.Or(c.Err(), err)
	}
	if err := cmp.Or(h.awaitApplied(ctx, last), h.awaitCopies(ctx), h.undecided()); err != nil {
		return size, err
	}
	// After a restart it is given only what follows the checkpoint.
	if err := h.Past.Flush(ctx); err != nil {
		return size, cmp.Or(c.Err(), err)
	}
	if h.ledger.Status().Disk.Short {
		h.clearShelves()
	}
	readLog := func(from, to uint64, visit func(uint64, []byte) error) error {
		return h.ledger.ReadLog(ctx, from, to, visit)
	}
	return size, h.ledger.SaveCheckpoint(last, func(w io.Writer) error { return c.Write(w, last, readLog) })
}

// gather adds a snapshot of each shard to c. The caller releases those that it returns, even with an error.
func (h *Host) gather(ctx context.Context, index uint64, c *tier.Checkpoint) ([]*snapshot, error) {
	snapshots := make([]*snapshot, tier.Count)
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchAhead)
	for _, id := range tier.All() {
		fetches.Go(func() error {
			if err := cmp.Or(ctx.Err(), h.undecided()); err != nil {
				return err
			}
			s, err := h.awaitSnapshot(ctx, id, index)
			if err != nil {
				return err
			}
			snapshots[id] = s
			c.AddSnapshot(id, s.Size(), s.MoveTo)
			return nil
		})
	}
	err := fetches.Wait()
	return slices.DeleteFunc(snapshots, func(s *snapshot) bool { return s == nil }), err
}

// awaitSnapshot asks again if the copies only took too long to reach index. To give up would waste all the other shards.
func (h *Host) awaitSnapshot(ctx context.Context, id tier.ID, index uint64) (*snapshot, error) {
	for tries := 1; ; tries++ {
		began := time.Now()
		s, err := h.anySnapshot(ctx, id, index)
		if err == nil || ctx.Err() != nil || tries == mostTries || time.Since(began) < stallAfter || h.isStuck(id) {
			return s, err
		}
	}
}

// clearShelves lets a checkpoint take the room of this node's own snapshots.
func (h *Host) clearShelves() {
	for _, id := range tier.All() {
		if r := h.runner(id); r != nil {
			r.kept.clear()
		}
	}
}

func (h *Host) anySnapshot(ctx context.Context, id tier.ID, index uint64) (*snapshot, error) {
	s, err := h.fetchSnapshot(ctx, id, index)
	if err == nil || !h.ledger.Status().WantCheckpoint {
		return s, err
	}
	// Without room in the log the shard can get no new host, and without a checkpoint there is no room.
	if r := h.runner(id); r != nil && r.sound.Load() != nil {
		return h.ownSnapshot(ctx, id, index)
	}
	c, err := h.replayed(ctx, id, newest, index)
	if err != nil || c.Unsound != nil {
		return nil, errors.Join(err, errNoCopy)
	}
	return h.spool(max(index, c.Index), c.Snapshot(index))
}

// ReplayCheckpoint starts some shards from this node's checkpoint at index, where 0 is the start of the log.
func (h *Host) ReplayCheckpoint(ctx context.Context, index uint64, wanted tier.Set) (*tier.Replay, error) {
	<-h.started
	if index == 0 {
		return tier.NewReplay(ctx, tier.Empty(), wanted, h.Shop), nil
	}
	open := func(read func(io.Reader) error) error { return h.ledger.ReadCheckpoint(index, read) }
	return tier.ReplayCheckpoint(ctx, open, wanted, h.Shop)
}
