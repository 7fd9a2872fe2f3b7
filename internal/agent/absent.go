package agent

import (
	"time"

	"hopscope/internal/model/clock"
)

// A reflector's silence is no loss if its host says that it is not running, or if the cluster
// may have told it to ignore this agent, as it does when an agent has not been heard for 30 s.

const (
	// One refusal speaks for refusalLasts, since hosts ration them.
	refusalLasts = 5 * time.Second
	// An agent may be dropped from the fleet after missedAfter, and is back in it within rejoinTakes.
	missedAfter, rejoinTakes = 25 * time.Second, 30 * time.Second
)

// absence holds the times in which a peer's reflector owes no answers. The present one starts at its
// last answer. The one before is kept since losses wait to be reported.
type absence struct{ present, past interval }

type interval struct{ from, until clock.Time }

func (i interval) holds(at clock.Time) bool { return i.from <= at && at < i.until }

func (a *absence) excuses(p *probe) bool {
	return p.fate == lost && p.ttl == 0 && (a.present.holds(p.sent) || a.past.holds(p.sent))
}

// resume is for a peer that was answering before a restart. The new start cannot tell how long the cluster has missed it.
func (a *absence) resume(now clock.Time) { a.present = interval{now, now.Add(rejoinTakes)} }

// hearPeer takes the answer to a STAMP probe.
func (c *Core) hearPeer(p *probe, r *reply) {
	switch a := &p.flow.target.absence; {
	case r.byError:
		a.present.until = max(a.present.until, c.now.Add(refusalLasts))
	case p.sent > a.present.from:
		if a.present.holds(p.sent) && p.sent.Sub(a.past.until) > maxTimeout {
			a.past = interval{a.present.from, p.sent}
		}
		a.present = interval{from: p.sent}
		c.reviewAbsence(p.flow.target)
	}
}

// reviewAbsence excuses a peer that was still answering when the cluster may have begun to miss this agent.
func (c *Core) reviewAbsence(t *target) {
	if a := &t.absence.present; t.role == peer && a.from > c.orders.heard.Add(missedAfter) {
		a.until = c.now.Add(rejoinTakes)
	}
}
