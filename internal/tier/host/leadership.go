package host

import "time"

const (
	// A leader that holds a busy solver hands over once there has been a better one for yieldAfter, so not in the midst of a failure.
	yieldAfter = 15 * time.Second
	// The lead may come back because the other could not keep it. So the wait doubles each time, until yieldMemory has passed with no need.
	yieldMemory = 10 * time.Minute
)

// leadership spaces a node's tries to hand over the lead.
type leadership struct {
	// outdone is since when another node should lead, and lastOutdone when that last held.
	outdone, lastOutdone time.Time
	wait                 time.Duration
}

// yields is called at each review.
func (l *leadership) yields(betterLeader bool, now time.Time) bool {
	if now.Sub(l.lastOutdone) > yieldMemory {
		l.wait = yieldAfter
	}
	if !betterLeader || l.outdone.IsZero() {
		l.outdone = now
		return false
	}
	l.lastOutdone = now
	if now.Sub(l.outdone) <= l.wait {
		return false
	}
	l.outdone = now
	l.wait = min(2*l.wait, yieldMemory)
	return true
}
