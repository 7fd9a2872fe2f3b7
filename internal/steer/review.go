package steer

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

const (
	// The old way is well once it loses no more than mendedWithin above the new one. That is half of badLoss, so that no move swings.
	mendedWithin = badLoss / 2
	// It must stay so for mendedFor, and until its probes show that it is not as bad as before.
	mendedFor = 10 * time.Second
	// forgetAfter is how long a move outlasts the last probes by its old way.
	forgetAfter = 10 * time.Minute
	// takesEffectIn covers a router's installing a route, and the rounding of windows to seconds.
	takesEffectIn = 2 * time.Second
	// renewsIn is how long an egress may take to replace its flows to a prefix. Up to 7 s was seen, and a pause may last as long as this.
	renewsIn = 30 * time.Second
	// slowerByMs is beyond the jitter of a usual round trip.
	slowerByMs = 2
	// deadLoss is about where agents begin to give up flows.
	deadLoss = 0.5
)

// review withdraws the moves that have turned bad, or are no longer needed.
func (c *Controller) review(now clock.Time, r *reading) []Decision {
	convoys := c.convoys(now, r)
	decisions := c.withdrawEach(now, func(prefix netip.Prefix, m *move) string {
		d := r.byPrefix[prefix]
		switch {
		case slices.Contains(r.Astray, m.to):
			return m.to + " is astray, so its probes say nothing of it"
		case d == nil:
			return m.to + " no longer probes it"
		}
		m.share = d.Share
		if d.way(m.to).own.recent().answered() {
			m.newSeen = now
		}
		if why := fails(d.way(m.to), d.way(m.from)); why != "" && !m.trafficVouches(now, r, d) && !m.outwaits(d) {
			// A pause in its probes is no fault of the way's.
			m.lossy = d.way(m.to).pooled.whole().lost > 0
			return m.to + " " + why
		}
		if m.trafficSuffers(c.measured, d) {
			m.lossy = true
			return fmt.Sprintf("its traffic loses %s by %s", percent(d.traffic.pooled.recent()), m.to)
		}
		if m.fault.AddedDelayMs > 0 && slower(d.way(m.to), d.way(m.from)) {
			return fmt.Sprintf("%s is slower than %s", m.to, m.from)
		}
		return m.needless(now, r, d, convoys[pair{m.from, m.to}])
	})
	return append(decisions, c.reviewTogether(now, r)...)
}

// trafficVouches reports whether the traffic's own probes stand in for the new egress's, which have paused.
// A move has the site's agents check their paths again, and an egress's small rate can then go to traces for over 8 s.
// An egress that replaces all its flows to a prefix has no counts at all until a new one is answered.
func (m *move) trafficVouches(now clock.Time, r *reading, d *destination) bool {
	w, traffic := d.way(m.to), d.traffic.pooled[0]
	renewing := w.own.whole().sent == 0 && now.Sub(m.newSeen) < renewsIn && r.answers(m.to)
	return !w.noRoute && (w.paused() || renewing) && d.InUse == m.to && traffic.answered() && traffic.rate() <= max(m.loss, usualLoss)
}

// outwaits reports whether the new egress has only paused, while the old way is still dead. To go back would then be sure harm.
// Traffic cannot vouch while the router has yet to take the route, as after its session was down.
func (m *move) outwaits(d *destination) bool {
	w := d.way(m.to)
	return !w.noRoute && w.paused() && m.loss >= deadLoss && !d.way(m.from).pooled.recent().answered()
}

// trafficSuffers reports whether traffic loses more than the old way ever did, while the new egress has too few probes to say otherwise.
// Flows that have yet to be traced again still hold the old way's loss, so only windows that began after the move count.
func (m *move) trafficSuffers(measured clock.Time, d *destination) bool {
	const margin = 1.5
	before := max(usualLoss, m.loss, m.fault.Loss, d.way(m.from).pooled.current().rate())
	for i, c := range []count{d.traffic.pooled[0], d.traffic.pooled.recent()} {
		if measured.Sub(m.at) < takesEffectIn+time.Duration(api.WindowEnds[i])*time.Second {
			break
		}
		if d.InUse != m.from && c.rate() > margin*before && c.surprise(before) >= plain && !c.plainlyAbove(d.way(m.to).pooled[0]) {
			return true
		}
	}
	return false
}

// convoy is the probes to all that went from one egress to another.
type convoy struct {
	old, new    history
	lastRouters map[neighbours]bool
}

type convoys map[pair]*convoy

func (all convoys) add(key pair, d *destination) {
	// Where the old way is dead, any loss on the new one is the lesser harm.
	if !d.way(key.from).own.whole().answered() {
		return
	}
	if all[key] == nil {
		all[key] = &convoy{lastRouters: map[neighbours]bool{}}
	}
	c := all[key]
	c.old = c.old.plus(d.way(key.from).own)
	c.new = c.new.plus(d.way(key.to).own)
	c.lastRouters[d.neighbours()] = true
}

// convoys also counts the prefixes that the new way has just failed, or each withdrawal would take its proof away from the rest.
// It leaves them out if the fault is theirs alone: they are behind few last routers, or surely lose more.
func (c *Controller) convoys(now clock.Time, r *reading) convoys {
	moved, failed := convoys{}, convoys{}
	for _, d := range r.all {
		m, f := c.moves[d.Prefix], c.flaps[d.Prefix]
		if m != nil {
			moved.add(pair{m.from, m.to}, d)
		} else if f.failedLately(now) {
			failed.add(f.failed, d)
		}
	}
	for key, gone := range failed {
		rest := moved[key]
		if rest != nil && len(gone.lastRouters) >= fewestWitnesses && !gone.new.surelyAbove(rest.new) {
			rest.old = rest.old.plus(gone.old)
			rest.new = rest.new.plus(gone.new)
		}
	}
	return moved
}

// reviewTogether pools all that went from one egress to another. A fault near the site may show in no one prefix's few probes.
func (c *Controller) reviewTogether(now clock.Time, r *reading) []Decision {
	convoys := c.convoys(now, r)
	return c.withdrawEach(now, func(prefix netip.Prefix, m *move) string {
		d, all := r.byPrefix[prefix], convoys[pair{m.from, m.to}]
		old := d.way(m.from).pooled
		if all == nil || !worse(all.new, all.old.current()) || !old.whole().answered() || old.current().plainlyAbove(d.way(m.to).pooled.recent()) {
			return ""
		}
		m.lossy = true
		return fmt.Sprintf("%s loses %s of all that was moved to it, and %s %s", m.to, percent(all.new.recent()), m.from, percent(all.old.current()))
	})
}

// fails says why a way is no place for traffic that could take the old one, or gives "".
func fails(w, old *way) string {
	before := old.pooled.current()
	switch {
	case w.noRoute:
		return "has no route to it"
	case !w.pooled.recent().answered() || !w.own.whole().answered():
		return "gets no answers from it"
	}
	for _, h := range []history{w.pooled, w.own} {
		if worse(h, before) {
			return fmt.Sprintf("loses %s, and the old way %s", percent(h.recent()), percent(before))
		}
	}
	return ""
}

// worse reports whether a way has turned about as bad as the old one, or worse.
// To prove it worse would take too long, and nothing is lost by leaving a way that is only as good. So it is enough that it is no longer good.
func worse(h history, old count) bool {
	const nearly, good, fewestLost = 2.0 / 3, 1.0 / 4, 2
	if !old.answered() {
		return false
	}
	hoped := max(usualLoss, good*old.rate())
	for _, c := range []count{h[0], h.recent(), h.current()} {
		if c.lost >= fewestLost && c.rate() > hoped && c.surprise(hoped) >= plain && c.rate() >= nearly*old.rate() && !old.plainlyAbove(c) {
			return true
		}
	}
	return false
}

// slower is for moves round a delay. One way's loss still outweighs the other's delay.
func slower(w, old *way) bool {
	return old.rttMs > 0 && w.rttMs > old.rttMs+slowerByMs && !lossy(old.pooled)
}

// needless says why the old way will do again, or gives "". The convoy may be nil.
func (m *move) needless(now clock.Time, r *reading, d *destination, all *convoy) string {
	old := d.way(m.from)
	probes := old.pooled.whole()
	elapsed := now.Sub(m.oldSeen)
	if probes.sent > 0 {
		m.oldSeen = now
	}
	// A verdict that has lost its name is not repaired.
	_, open := r.faults[m.fault.ID]
	well := old.pooled.current().rate() <= d.way(m.to).pooled.current().rate()+mendedWithin
	switch {
	case open || len(old.crosses) > 0 || !well:
		m.oldWell = 0
		return ""
	case probes.sent == 0:
		// Agents give up flows that are never answered, so silence is a repair only on a verdict's word.
		m.oldWell = 0
		if r.answers(m.from) && (m.fault.ID != "" && m.loss < deadLoss || now.Sub(m.oldSeen) > forgetAfter) {
			return fmt.Sprintf("no fault is seen on %s", m.from)
		}
		return ""
	case m.oldWell == 0:
		m.oldWell, m.sinceWell = now, count{}
	default:
		m.sinceWell = m.sinceWell.plus(old.pooled.last(elapsed))
	}
	if now.Sub(m.oldWell) < mendedFor || !m.showsRepair(all) {
		return ""
	}
	return m.from + " is well again"
}

// showsRepair weighs only the probes since the old way has seemed well. Its windows may still hold the calm before the fault.
// While it loses for the others that left it, a few prefixes will seem well by luck, so that takes more.
func (m *move) showsRepair(all *convoy) bool {
	if all != nil && lossy(all.old) {
		return m.sinceWell.below(all.old.current().rate()) >= sure
	}
	return m.fault.ID != "" || m.sinceWell.below(m.loss) >= plain
}
