// Package scavenger sends bulk data over TCP with only the bandwidth that other traffic leaves.
//
// TCP slows down once a queue overflows, and by then everything that shares the queue is late. A scavenger slows down
// as soon as the queue grows, which it sees in the round trip, as LEDBAT does. It keeps its own window below TCP's.
// journal/bug-checkpoints-across-regions.md has the figures.
package scavenger

import "time"

const (
	firstWindow = 64 << 10
	// leastWindow keeps a transfer going when others keep the queue full.
	leastWindow = 32 << 10
	// A transfer adds leastTarget of queue, or a quarter of the path's own round trip. Less would mistake jitter for a queue.
	leastTarget = 10 * time.Millisecond
)

// sample is what the kernel knows of a connection.
type sample struct {
	// acked counts from the connection's start. pending has been written, and is not yet acknowledged.
	acked, pending int64
	// baseRTT is the round trip with no queue.
	rtt, baseRTT time.Duration
}

// window bounds the bytes that may be pending. It changes once in each round trip.
type window struct {
	size int64
	// The present round began at began, with so much acked.
	began time.Time
	acked int64
}

// room returns how much more may be written now.
func (w *window) room(s sample, now time.Time) int64 {
	target := max(leastTarget, s.baseRTT/4)
	switch elapsed := now.Sub(w.began); {
	case w.size == 0:
		*w = window{firstWindow, now, s.acked}
	case elapsed >= max(s.rtt, time.Millisecond):
		// At the rate of the last round, this much fills the path and leaves the target in its queue.
		fits := int64(float64(s.acked-w.acked) * float64(s.baseRTT+target) / float64(elapsed))
		if s.rtt-s.baseRTT < target/2 {
			fits = max(2*fits, w.size)
		}
		*w = window{max(leastWindow, min(fits, 2*w.size)), now, s.acked}
	}
	return w.size - s.pending
}
