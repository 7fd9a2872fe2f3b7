package archive

import (
	"context"
	"fmt"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// An addition that leaves both the queue and the replayed log before the file has it is lost. So checkpoints wait
// for the file, and evidence that its sender can keep waits for room in the queue.

const (
	// flushPatience is how long a file that fails must have stood still for a checkpoint to be put off.
	flushPatience = 10 * time.Second
	// Imports wait from importBytes, and backlogs from backlogBytes. The rest of the queue is for sums that shards still hold.
	importBytes, backlogBytes = batchBytes, queueBytes / 2
)

// Flush returns nil once a checkpoint may pass all additions so far. That is when the file has them, however long it takes,
// or when to wait would not help: the file must be copied from another node, or only a checkpoint can make room for it.
func (a *Archive) Flush(ctx context.Context) error {
	a.awaited.Add(1)
	defer a.awaited.Add(-1)
	began := time.Now()
	var last clock.Time
	for want, advanced := never, began; ; {
		moved := a.moved.Next()
		a.mu.Lock()
		want = min(want, a.given)
		saved, trouble, done := a.saved, a.trouble, a.stuck || a.follows() && a.saved >= want
		a.mu.Unlock()
		if saved != last {
			last, advanced = saved, time.Now()
		}
		switch {
		case done || a.Cluster.ShortOfDisk():
			return nil
		case trouble == nil:
			a.hurry.Raise()
		case time.Since(advanced) >= flushPatience:
			return fmt.Errorf("the history cannot be written: %w", trouble)
		}
		select {
		case <-moved:
		case <-time.After(leastRest): // The disk may turn short while a write hangs.
		case <-ctx.Done():
			return fmt.Errorf("the history was still being written after %v: %w", time.Since(began).Round(time.Second), ctx.Err())
		}
	}
}

// RoomFor refuses an import or an agent's backlog while too much waits for the file.
// A backlog waits only for a file that is slow: one that stands still could keep it out until its agent drops it.
func (a *Archive) RoomFor(imported bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	slow := a.trouble == nil && a.follows()
	if imported && a.queued > importBytes || slow && a.queued > backlogBytes {
		err := api.Errorf(api.Throttled, "this node's history has %d MiB yet to write", a.queued>>20)
		err.RetryAfterMs = leastRest.Milliseconds()
		return err
	}
	return nil
}
