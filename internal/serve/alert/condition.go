package alert

import (
	"fmt"
	"time"

	"hopscope/internal/model/clock"
)

// patience outlasts an election, and the first batches after a restart.
const patience = 10 * time.Second

// condition fires once it has held for patience, and has ended whenever it does not hold.
// In between it gives nothing, since another node may have seen it hold for longer.
type condition struct {
	since, seen clock.Time
	// last is its latest alert. It is empty while this node cannot know what receivers were last told.
	last Alert
}

// observe takes the alert as it would fire, and the summary of its end.
func (c *condition) observe(holds bool, now clock.Time, a Alert, over string) []Alert {
	if c.last.Ends != 0 && now.Sub(c.seen) > patience {
		c.last = Alert{}
	}
	c.seen, c.since = now, min(c.since, now)
	switch {
	case !holds:
		c.since = 0
		if c.last.Starts == 0 {
			a.Starts, a.presumed = now, true
			c.last = a
		}
		if c.last.Ends == 0 {
			c.last.end(now, outcomeCleared)
			c.last.Summary = over
		}
	case c.since == 0:
		c.since = now
		return nil
	case now.Sub(c.since) < patience:
		return nil
	default:
		a.Starts, a.news = c.since, fmt.Sprint(c.since)
		c.last = a
	}
	return []Alert{c.last}
}

// end dates an alert's end now. A start that is later was a fast clock's, and an end after that would leave it firing.
func (a *Alert) end(now clock.Time, outcome string) {
	a.Starts, a.Ends, a.Outcome = min(a.Starts, now), now, outcome
}
