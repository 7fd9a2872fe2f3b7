package host

import (
	"context"
	"slices"
	"sync"

	"hopscope/internal/tier"
)

// earlyVisit may go before the rest of a copy's queue, once the copy covers index.
type earlyVisit struct {
	index uint64
	visit func(*tier.Copy)
}

// visitFrom is visit for a look that needs the log only up to index, which the node has applied. A copy that is behind
// takes it after its first output from there on, so it is saved though it never reaches the end of its queue.
func (r *runner) visitFrom(ctx context.Context, index uint64, look func(c *tier.Copy, covered uint64)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Both ways run on the copy's goroutine, and the first decides.
	var once sync.Once
	done := make(chan error, 1)
	decide := func(c *tier.Copy, covered uint64) {
		once.Do(func() { done <- survive(func() { look(c, covered) }) })
	}
	early := &earlyVisit{index, func(c *tier.Copy) {
		if ctx.Err() == nil {
			decide(c, c.Index)
			cancel()
		}
	}}
	r.mu.Lock()
	r.early = append(r.early, early)
	r.mu.Unlock()
	defer r.forget(early)
	err := r.visit(ctx, func(c *tier.Copy, applied uint64) { decide(c, max(applied, c.Index)) })
	select {
	case err = <-done:
	default:
	}
	return err
}

func (r *runner) forget(early *earlyVisit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.early = slices.DeleteFunc(r.early, func(e *earlyVisit) bool { return e == early })
}

// visitEarly is for the copy's goroutine, between turns.
func (r *runner) visitEarly() {
	r.mu.Lock()
	waiting := slices.Clone(r.early)
	r.mu.Unlock()
	for _, e := range waiting {
		if r.copy.Unsound == nil && r.copy.Index >= e.index {
			e.visit(r.copy)
		}
	}
}
