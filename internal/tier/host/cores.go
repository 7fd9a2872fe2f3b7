package host

import (
	"context"
	"slices"
	"sync"
	"time"
)

// sparePatience is how long a copy that does not speak lets those that do go before it. All count at the same cut,
// so without it the log would wait for work that it does not need. With more, a spare would be too far behind to stand in.
const sparePatience = 300 * time.Millisecond

// cores shares a node's cores among its copies, a turn at a time, by earliest deadline.
type cores struct {
	mu sync.Mutex
	// free is below 0 while the solver runs beside as many site shards as there are cores.
	free int
	// waiting is in the order of deadlines.
	waiting []*waiter
}

type waiter struct {
	deadline time.Time
	granted  chan struct{}
}

func newCores(count int) *cores { return &cores{free: count} }

// seize takes a core without waiting for one to be free. Every verdict waits for the solver.
func (c *cores) seize() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free--
}

// take waits for a core, and returns false if ctx ends first.
func (c *cores) take(ctx context.Context, speaks bool) bool {
	w := &waiter{deadline: time.Now(), granted: make(chan struct{})}
	if !speaks {
		w.deadline = w.deadline.Add(sparePatience)
	}
	c.join(w)
	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
		c.withdraw(w)
		return false
	}
}

func (c *cores) join(w *waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := len(c.waiting)
	for place > 0 && c.waiting[place-1].deadline.After(w.deadline) {
		place--
	}
	c.waiting = slices.Insert(c.waiting, place, w)
	c.grant()
}

func (c *cores) withdraw(w *waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := slices.Index(c.waiting, w); place >= 0 {
		c.waiting = slices.Delete(c.waiting, place, place+1)
		return
	}
	c.free++
	c.grant()
}

// give ends a turn.
func (c *cores) give() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free++
	c.grant()
}

func (c *cores) grant() {
	for c.free > 0 && len(c.waiting) > 0 {
		c.free--
		close(c.waiting[0].granted)
		c.waiting = slices.Delete(c.waiting, 0, 1)
	}
}
