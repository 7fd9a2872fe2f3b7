package server

import (
	"context"
	"fmt"
	"math"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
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

// likeliestTime stands in for the median while clocks that disagree wait for a quorum. It is the time that the cluster would resume at.
func (n *Node) likeliestTime() (now clock.Time, known bool) {
	var voters []string
	for _, m := range n.ledger.Status().Members {
		if m.Voter {
			voters = append(voters, m.Addr)
		}
	}
	logged := n.loggedOffsets()
	n.clocks.with(func(k *state.Timekeeper) { now, known = k.Likeliest(voters, logged, n.clocks.steady(clock.Now())) })
	return now, known
}

// likelyValid reports whether a majority's clocks have been heard, and clear the caller.
func (n *Node) likelyValid(caller auth.Principal) bool {
	if now, known := n.likeliestTime(); known {
		return !caller.ExpiredBy(now.Std())
	}
	return n.mostClocksClear(caller)
}

// lapsed reports whether a command that is under way has lost its authority.
func (n *Node) lapsed(id string) bool { return n.revoked(id) || n.guard != nil && n.guard.Expired(id) }

func errUnjudged(caller auth.Principal) error {
	return api.Errorf(api.NoQuorum, "the credential of %s may have expired, and this node cannot tell until a majority of the voters is up, with clocks that agree", caller)
}

// doubtExpiry stands in for the voters' clocks until they are heard. This node's own and its log's must both clear the caller.
func (n *Node) doubtExpiry(caller auth.Principal) error {
	if _, known := n.clocks.median(); known {
		return nil
	}
	latest := clock.Now().Add(n.config.Ledger.ClockSkew)
	n.inspect(func(s *state.State) { latest = max(latest, s.Time()) })
	if caller.ExpiredBy(latest.Std()) && !n.likelyValid(caller) {
		return errUnjudged(caller)
	}
	return nil
}

// judgeExpiry waits for the voters' clocks. It is for a command that can lose data, and needs no quorum.
func (n *Node) judgeExpiry(ctx context.Context, caller auth.Principal) error {
	ctx, done := n.awaitQuorum(ctx)
	defer done()
	for {
		if _, known := n.clocks.median(); known || caller.Expires.IsZero() || n.likelyValid(caller) {
			return n.recheck(caller)
		}
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return errUnjudged(caller)
		}
	}
}

// mostClocksClear is for clocks of which either may be right.
func (n *Node) mostClocksClear(caller auth.Principal) bool {
	var voters, heard, clearing int
	for _, m := range n.ledger.Status().Members {
		if !m.Voter {
			continue
		}
		if voters++; !m.ClockKnown {
			continue
		}
		if heard++; !caller.ExpiredBy(time.Now().Add(m.ClockOffset)) {
			clearing++
		}
	}
	return 2*heard > voters && 2*clearing > heard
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
