package tier

import (
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/errgroup"
)

// restoresAtOnce bounds the packed shards in memory. One more is being read meanwhile.
const restoresAtOnce = 2

// ReadSnapshot returns one shard of a checkpoint, as of the entry at which it was packed. That may be before the checkpoint's last.
func ReadSnapshot(checkpoint io.Reader, id ID) (snapshot []byte, _ error) {
	pass := reading{wanted: 1 << id, snapshot: func(_ ID, packed []byte) { snapshot = packed }}
	err := pass.read(checkpoint)
	return snapshot, err
}

// ReplayCheckpoint is ReadCheckpoint and NewReplay, but holds neither all the wanted snapshots nor all the entries.
// Those come first in the file, so it has open read the checkpoint twice.
func ReplayCheckpoint(ctx context.Context, open func(read func(io.Reader) error) error, wanted Set, shop *Shop) (*Replay, error) {
	var copies [Count]*Copy
	var restores errgroup.Group
	restores.SetLimit(restoresAtOnce)
	first := reading{wanted: wanted, snapshot: func(id ID, packed []byte) {
		restores.Go(func() error {
			if ctx.Err() == nil {
				copies[id] = startCopy(id, shop, packed)
			}
			return nil
		})
	}}
	err := open(first.read)
	_ = restores.Wait() // A copy that cannot be read is unsound.
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	r := newReplay(ctx, Empty(), wanted, shop, func(id ID) *Copy {
		if copies[id] == nil {
			return NewCopy(id, shop)
		}
		return copies[id]
	})
	second := reading{head: r.Saved, entry: func(index uint64, entry []byte) error {
		return r.Apply(index, entry).Err
	}}
	if err := open(second.read); err != nil {
		return nil, err
	}
	r.Flush()
	return r, nil
}
