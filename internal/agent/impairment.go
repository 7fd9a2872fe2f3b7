package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// An impairment is declared when it shows in two reviews in a row, and withdrawn when it has shown
// in neither, so that one long pause or one burst of drops does not make a site blind.
const reviewEvery = 4 * time.Second

// selfCheck watches whether the agent can measure.
type selfCheck struct {
	declared, lastSeen evidence.Impairment
	// The rest covers the time since the last review.
	began   clock.Time
	before  Account
	stalled time.Duration
	sends   [2]sendCount
}

// sendCount counts the probes of one IP version that the host took and refused.
type sendCount struct {
	left, failed int
	// failedTo is where the last failure was going.
	failedTo netip.Addr
	// impaired is the last judgement, and worked says that one has been good.
	impaired evidence.Impairment
	worked   bool
}

// version indexes what is kept for each IP version.
func version(addr netip.Addr) int { return addr.BitLen() / 128 }

func (s *selfCheck) noteSend(dst netip.Addr, left bool) {
	if n := &s.sends[version(dst)]; left {
		n.left++
	} else {
		n.failed, n.failedTo = n.failed+1, dst
	}
}

// Impaired says why the agent cannot measure, or is 0 if it can.
func (c *Core) Impaired() evidence.Impairment { return c.self.declared }

func (c *Core) reviewSelf() {
	s := &c.self
	span := c.now.Sub(s.began)
	if span < reviewEvery {
		return
	}
	seen := c.sendImpairments()
	reported, stalls, drops := c.account.Reported-s.before.Reported, c.account.Stalled-s.before.Stalled, c.account.Overrun-s.before.Overrun
	mostLeftOut := stalls+drops > reported
	if mostLeftOut && drops > stalls {
		seen |= evidence.Overrun
	} else if mostLeftOut || s.stalled > span/2 {
		seen |= evidence.Stalled
	}
	*s = selfCheck{declared: s.declared&(seen|s.lastSeen) | seen&s.lastSeen, lastSeen: seen, began: c.now, before: c.account, sends: s.sends}
}

// sendImpairments judges each IP version alone. One that has never worked is not missed if the
// other has, since many hosts have an address of a version that they do not route.
func (c *Core) sendImpairments() (seen evidence.Impairment) {
	// Failures may all fall on some targets, so a smaller share counts than of probes left out.
	const oneIn = 4
	s := &c.self
	for v := range s.sends {
		switch n := &s.sends[v]; {
		case n.left+n.failed == 0:
			// A search rests for longer than a review, so the last judgement stands while there is a target.
			if !slices.ContainsFunc(c.targets.list, func(t *target) bool { return version(t.host.Addr) == v }) {
				if n.impaired = 0; n.worked && c.targets.unroutedIn[v] {
					n.impaired = evidence.NoIPv4Route << v
				}
			}
		case oneIn*n.failed < n.left+n.failed:
			n.impaired, n.worked = 0, true
		case c.source(n.failedTo).IsValid():
			n.impaired = evidence.CannotSend
		default:
			n.impaired = evidence.NoIPv4Route << v
		}
		s.sends[v].left, s.sends[v].failed = 0, 0
	}
	for v, n := range s.sends {
		if n.worked || !s.sends[1-v].worked {
			seen |= n.impaired
		}
	}
	if c.targets.unrouted && len(c.targets.list) == 0 {
		seen |= evidence.CannotSend
	}
	return seen
}
