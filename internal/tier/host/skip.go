package host

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"hopscope/internal/tier"
)

// aloneAfter with no ruling in the log, beyond the solver's longest steps, no twin is making any.
const aloneAfter = 3 * time.Second

// skipped returns the copy in the newest checkpoint if it skips the log since, or else nil.
func (r *runner) skipped(ctx context.Context) *tier.Copy {
	h := r.host
	var may bool
	h.Inspect(func(b *tier.Book) { may = b.MaySkip(r.id) })
	saved := h.ledger.Checkpoints()
	if !may || len(saved) == 0 {
		return nil
	}
	var packed []byte
	err := h.ledger.ReadCheckpoint(slices.Max(saved), func(checkpoint io.Reader) (err error) {
		packed, err = tier.ReadSnapshot(checkpoint, r.id)
		return err
	})
	h.Inspect(func(b *tier.Book) { may = b.WouldSkip(r.id, bytes.NewReader(packed)) })
	// A replay meets the same error, and knows what to try next.
	if err != nil || !may || ctx.Err() != nil {
		return nil
	}
	c, err := tier.RestoreCopy(r.id, h.Shop, packed)
	if err != nil || !r.skipIfLong(c) {
		return nil
	}
	return c
}

// skipIfAlone is for a running copy that is far behind, as after a restart or on a slow node, once no twin rules in its place.
func (r *runner) skipIfAlone() {
	h := r.host
	h.mu.Lock()
	alone := time.Since(h.ruledAt) > aloneAfter+2*h.book.Shards[r.id].Slowest
	h.mu.Unlock()
	if alone && r.skipIfLong(r.copy) {
		r.publish()
	}
}

// skipIfLong leaves a copy astray, so that it loads from its twin after all, or has the shards hand over.
func (r *runner) skipIfLong(c *tier.Copy) (skips bool) {
	r.host.Inspect(func(b *tier.Book) { skips = b.Skip(c) })
	if skips {
		r.host.Log.Warn("the solver is too far behind to replay the log, so it goes on from its last save", "saved_at", c.Time.Std())
	}
	return skips
}
