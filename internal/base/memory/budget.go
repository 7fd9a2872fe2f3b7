// Package memory holds a process within a limit on all that it takes: Go's heap, and the tables that lie outside it.
//
// It can only make the collector work harder. What is live must be kept down by whoever takes in work, which Share tells when.
package memory

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
)

// measureEvery is short enough that tables grow by less than the limit's margin in between.
const measureEvery = 100 * time.Millisecond

// Budget is the process's limit, and its use as last measured. A nil Budget has no limit, and measures nothing.
type Budget struct {
	limit int64
	use   atomic.Pointer[Use]
}

// New returns a budget that Run must keep.
func New(limit Size) *Budget {
	b := &Budget{limit: int64(limit)}
	b.use.Store(new(measure()))
	return b
}

// Limit is the most bytes that the process should hold.
func (b *Budget) Limit() int64 {
	if b == nil {
		return 0
	}
	return b.limit
}

// Use returns the last measurement.
func (b *Budget) Use() Use {
	if b == nil {
		return Use{}
	}
	return *b.use.Load()
}

// Share is the part of the limit that no collection can free. It costs one atomic load.
// The collector works harder from about 0.6, and from about 0.85 the process passes its limit.
func (b *Budget) Share() float64 {
	if b == nil {
		return 0
	}
	return float64(b.Use().Kept()) / float64(b.limit)
}

// Run paces the collector until ctx ends. A lower GOMEMLIMIT still holds. With ownPercent it leaves GOGC as it is.
func (b *Budget) Run(ctx context.Context, ownPercent bool) {
	ceiling := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(ceiling)
	limit, percent := ceiling, 0
	for ok := true; ok; ok = wait.Sleep(ctx, measureEvery) {
		use := measure()
		b.use.Store(&use)
		if next := min(runtimeLimit(b.limit, limit, use), ceiling); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if next := garbagePercent(use.Heap); next != percent && !ownPercent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
