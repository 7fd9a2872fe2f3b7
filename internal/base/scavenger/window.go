// Package scavenger sends bulk data over TCP with only the bandwidth that other traffic leaves.
//
// TCP slows down once a queue overflows, and by then everything that shares the queue is late. A scavenger slows down
// as soon as the queue grows, which it sees in the round trip, as LEDBAT does. It keeps its own window below TCP's.
// journal/bugs/checkpoints-across-regions.md has the figures.
package scavenger

import "time"

const (
	firstWindow = 64 << 10
	// leastWindow keeps a transfer going when others keep the queue full.
	leastWindow = 32 << 10
	// A transfer adds leastTarget of queue, or half of the path's own round trip. Less would mistake jitter for a queue.
	leastTarget = 10 * time.Millisecond
)

// sample is what the kernel knows of a connection.
type sample struct {
	// pending has been written, and is not yet acknowledged. TCP's own window holds back unsent of that.
	pending, unsent int64
	// baseRTT is the round trip with no queue.
	rtt, baseRTT time.Duration
}

// window bounds the bytes that may be pending. It changes once in each round trip.
type window struct {
	size    int64
	changed time.Time
	// queued is set once the transfer has met a queue. Until then its window doubles.
	queued bool
}

// room returns how much more may be written now.
func (w *window) room(s sample, now time.Time) int64 {
	if w.size == 0 {
		*w = window{size: firstWindow, changed: now}
	} else if now.Sub(w.changed) >= s.rtt {
		target, gain := max(leastTarget, s.baseRTT/2), 2.0
		if w.queued = w.queued || s.rtt-s.baseRTT > target/2; w.queued {
			// At the present rate, that would fill the path and leave the target in its queue.
			gain = min(max(float64(s.baseRTT+target)/float64(s.rtt+1), 0.5), gain)
		}
		w.size, w.changed = max(leastWindow, int64(gain*float64(w.size-s.unsent))), now
	}
	return w.size - s.pending
}
