package server

import (
	"context"
	"fmt"
	"math"
	"time"

	"hopscope/internal/base/wait"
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

// expiring says which credential needs renewing, if any does.
func (n *Node) expiring() string {
	first := n.FirstToExpire()
	if now, _ := n.clocks.median(); !first.ExpiredBy(now.Add(auth.RenewWithin)) {
		return ""
	}
	return fmt.Sprintf("that of %s expires at %s; issue a new one", first, first.Expires.Format(time.RFC3339))
}

// warnOfExpiry is for a cluster that sends no alerts.
func (n *Node) warnOfExpiry(ctx context.Context) {
	for pause := time.Minute; wait.Sleep(ctx, pause); pause = time.Hour {
		if warning := n.expiring(); warning != "" {
			n.log.Warn("a credential needs renewing: " + warning)
		}
	}
}
