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
	c.seen = now
	switch {
	case !holds:
		c.since = 0
		if c.last.Starts == 0 {
			a.Starts, a.presumed = now, true
			c.last = a
		}
		if c.last.Ends == 0 {
			c.last.Ends, c.last.Outcome, c.last.Summary = max(now, c.last.Starts), outcomeCleared, over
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
