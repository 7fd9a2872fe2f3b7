package server

import (
	"slices"
	"sync"
	"time"
)

const (
	// Large lists share this much memory, and so do large batches and chunks. Small
	// bodies draw on neither, so slow or heavy uploads cannot shut out ordinary batches.
	bodyBudget = 384 << 20
	// A body that has been arriving for this long may have to make way.
	slowArrival = time.Second
)

// budget shares memory among request bodies. Each pays for what has come, and not for what may.
// The zero value is ready.
type budget struct {
	mu   sync.Mutex
	used int64
	// arriving is the claims whose bodies are not yet whole, oldest first.
	arriving []*claim
}

// claim is one body's part of a budget.
type claim struct {
	since time.Time
	// cut ends the body's transfer.
	cut    func()
	held   int64
	wasCut bool
}

// hold raises c to size bytes, and reports whether there was room.
func (b *budget) hold(c *claim, size int64, whole bool, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.wasCut {
		return false
	}
	if whole {
		b.delist(c)
	} else if c.held == 0 {
		c.since, b.arriving = now, append(b.arriving, c)
	}
	for b.used+size-c.held > bodyBudget {
		if !b.cutSlowest(c, now) {
			return false
		}
	}
	b.used, c.held = b.used+size-c.held, size
	return true
}

// cutSlowest makes room if slow bodies, other than the asker, hold over a quarter of the budget.
func (b *budget) cutSlowest(asker *claim, now time.Time) bool {
	var slowest *claim
	var slow int64
	for _, c := range slices.Backward(b.arriving) {
		if c != asker && now.Sub(c.since) >= slowArrival {
			slowest, slow = c, slow+c.held
		}
	}
	if slow <= bodyBudget/4 {
		return false
	}
	b.drop(slowest)
	slowest.wasCut = true
	slowest.cut()
	return true
}

func (b *budget) release(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drop(c)
}

func (b *budget) drop(c *claim) {
	b.delist(c)
	b.used, c.held = b.used-c.held, 0
}

func (b *budget) delist(c *claim) {
	b.arriving = slices.DeleteFunc(b.arriving, func(other *claim) bool { return other == c })
}
