package host

import (
	"context"
	"io"
	"slices"

	"hopscope/internal/tier"
)

// skipped returns the copy in the newest checkpoint if it skips the log since, or else nil.
func (r *runner) skipped(ctx context.Context) (c *tier.Copy) {
	h := r.host
	var may bool
	h.Inspect(func(b *tier.Book) { may = b.MaySkip(r.id) })
	saved := h.ledger.Checkpoints()
	if !may || len(saved) == 0 {
		return nil
	}
	err := h.ledger.ReadCheckpoint(slices.Max(saved), func(checkpoint io.Reader) (err error) {
		c, err = tier.ReadSavedCopy(checkpoint, r.id, h.Shop)
		return err
	})
	// A replay meets the same error, and knows what to try next.
	if err != nil || ctx.Err() != nil || !r.skipIfLong(c) {
		return nil
	}
	return c
}

// skipIfLong leaves a copy astray, so that it loads from its twin after all, or has the shards hand over.
func (r *runner) skipIfLong(c *tier.Copy) (skips bool) {
	r.host.Inspect(func(b *tier.Book) { skips = b.Skip(c) })
	if skips {
		r.host.Log.Warn("the solver is too far behind to replay the log, so it goes on from its last save", "saved_at", c.Time.Std())
	}
	return skips
}
