package wait

import (
	"context"
	"time"
)

// A stall of any length takes at most two steps from a Running timeout.
const runningStep = 50 * time.Millisecond

// Running is a timeout that leaves out the time for which the process stands still, so that
// a node does not blame others for its own stall. Its cause is context.DeadlineExceeded.
func Running(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for left := d; left > 0 && ctx.Err() == nil; {
			began := time.Now()
			Sleep(ctx, min(left, runningStep))
			left -= min(time.Since(began), 2*runningStep)
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
