package server

import (
	"math"
	"time"

	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

// median is the time by which credentials expire. Unlike cluster time it goes back when the voters' clocks are put right.
func (c *clocks) median() (time.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, known := c.keeper.Median(c.steady(clock.Now()))
	return now.Std(), known
}

// FirstToExpire returns the credential with the least time left, of those in use at this node.
func (n *Node) FirstToExpire() auth.Principal {
	now, known := n.clocks.median()
	if n.guard == nil || !known {
		return auth.Principal{}
	}
	return n.guard.FirstToExpire(now)
}

func (n *Node) secondsToExpiry() float64 {
	first := n.FirstToExpire()
	if first.Expires.IsZero() {
		return math.Inf(1)
	}
	now, _ := n.clocks.median()
	return first.Expires.Sub(now).Seconds()
}
