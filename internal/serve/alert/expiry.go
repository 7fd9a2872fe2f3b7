package alert

import (
	"fmt"
	"math"
	"time"

	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/serve/report"
)

// A cluster's credentials are mostly issued on one day, so it would go blind all at once. A warning may go unread, so the last week pages.
const expiryPage = 7 * 24 * time.Hour

// callersReturn is how long a restarted node gives the holders of credentials to call again.
const callersReturn = 2 * time.Minute

// expiry warns of the first credential to expire.
type expiry struct {
	// since is when this run of the node could first judge a credential.
	since clock.Time
	// last holds the latest warning, and the latest page.
	last [2]Alert
}

func (e *expiry) observe(node string, r Reading) (alerts []Alert) {
	p := r.FirstToExpire
	left := time.Duration(math.MaxInt64)
	if !p.Expires.IsZero() {
		left = p.Expires.Sub(r.Now.Std())
	}
	if e.since == 0 && p != (auth.Principal{}) {
		e.since = r.Now
	}
	// An earlier run may have warned, and renewing a node's credential takes a restart.
	if e.since != 0 && r.Now.Sub(e.since) >= callersReturn && left >= auth.RenewWithin && e.last[0].Starts == 0 && e.last[1].Starts == 0 {
		e.last[0] = Alert{Name: Expiring, Subject: node, Starts: r.Now, Ends: r.Now, Outcome: outcomeCleared, presumed: true,
			Summary: "No credential in use at " + node + " is about to expire."}
	}
	for i := range e.last {
		a, urgent := &e.last[i], i == 1
		switch {
		case left < auth.RenewWithin && left < expiryPage == urgent:
			if a.Starts == 0 || a.Ends != 0 {
				*a = Alert{Name: Expiring, Subject: node, Starts: r.Now, urgent: urgent, news: fmt.Sprint(r.Now)}
			}
			a.Summary = fmt.Sprintf("The credential of %s expires at %s, and others may soon after. Issue a new one.", p, report.Time(clock.From(p.Expires)))
		case a.Starts == 0 || a.Ends != 0 && r.Now.Sub(a.Ends) > conditionLease:
			continue
		case a.Ends == 0 && !urgent && left < expiryPage:
			a.end(r.Now, outcomeReplaced)
		case a.Ends == 0:
			a.end(r.Now, outcomeCleared)
			a.Summary = "That credential is no longer in use at " + node + "."
		}
		alerts = append(alerts, *a)
	}
	return alerts
}
