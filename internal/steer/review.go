package steer

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// takesEffectIn covers a router's installing a route, and the rounding of windows to seconds.
	takesEffectIn = 2 * time.Second
	// renewsIn is how long an egress may take to replace its flows to a prefix. Up to 7 s was seen, and a pause may last as long as this.
	renewsIn = 30 * time.Second
	// slowerByMs is beyond the jitter of a usual round trip.
	slowerByMs = 2
	// deadLoss is about where agents begin to give up flows.
	deadLoss = 0.5
)

// finding is why a move must end.
type finding struct {
	why string
	// lossy is set if that is its new way's loss, and misled if the egress's own probes do not show it.
	lossy, misled bool
}

// review withdraws the moves that have turned bad or are no longer needed, and redirects those for which a third way is better.
func (c *Controller) review(now clock.Time, r *reading) (decisions []Decision) {
	convoys, misleading := c.convoys(now, r), c.misleading()
	for _, prefix := range c.movedPrefixes() {
		m, d := c.moves[prefix], r.byPrefix[prefix]
		if d == nil {
			decisions = append(decisions, c.withdraw(now, prefix, m.to+" no longer probes it"))
			continue
		}
		found := c.inspect(now, r, d, convoys[m.pair()])
		if found.why == "" && misleading[c.config.nextHop(m.to, prefix)] {
			found = finding{why: "other traffic that was moved to " + m.to + " has suffered", lossy: true, misled: true}
		}
		decisions = append(decisions, c.settle(now, r, d, found, misleading)...)
	}
	return append(decisions, c.reviewTogether(now, r, misleading)...)
}

// inspect says what is wrong with one move, if anything. The convoy may be nil.
func (c *Controller) inspect(now clock.Time, r *reading, d *destination, all *convoy) finding {
	m := c.moves[d.Prefix]
	w, old := d.way(m.to), m.oldLoss(c.measured, d)
	if w.own.recent().answered() {
		m.newSeen = now
	}
	if traffic, suffers := c.trafficSuffers(m, d, old); suffers {
		misled := traffic.plainlyAbove(w.pooled.recent())
		return finding{why: fmt.Sprintf("its traffic loses %s by %s, whose own probes lose %s", percent(traffic), m.to, percent(w.pooled.recent())), lossy: true, misled: misled}
	}
	if fault, harms := r.unprobedHarm(w, old); harms {
		return finding{why: fmt.Sprintf("%s crosses %s, which drops %s", m.to, fault.ID, fault.Only.Packets()), lossy: true, misled: true}
	}
	if slices.Contains(r.Astray, m.to) {
		// Traffic that gets through is better off than on a dead way.
		if old.rate() >= deadLoss && d.traffic.pooled[0].answered() {
			return finding{}
		}
		return finding{why: m.to + " is astray, so its probes say nothing of it"}
	}
	if why := fails(w, old); why != "" && !m.trafficVouches(now, r, d) && !m.outwaits(d) {
		// A pause in its probes is no fault of the way's.
		return finding{why: m.to + " " + why, lossy: w.pooled.whole().lost > 0}
	}
	if choice := c.failedOver[m.from]; choice != "" && m.outdoneBy(r, d, choice, c.movedLoss(m, d)) {
		return finding{why: fmt.Sprintf("the router has failed over to %s, which is better than %s", choice, m.to), lossy: true}
	}
	if m.fault.AddedDelayMs > 0 && slower(w, d.way(m.from)) {
		return finding{why: fmt.Sprintf("%s is slower than %s", m.to, m.from)}
	}
	return finding{why: m.needless(now, r, d, all)}
}

// settle acts on a finding. A move whose new way loses goes straight to a better third one, even if it still beats the old.
func (c *Controller) settle(now clock.Time, r *reading, d *destination, found finding, misleading map[netip.Addr]bool) []Decision {
	m := c.moves[d.Prefix]
	loss, third := c.movedLoss(m, d), ""
	if found.lossy || found.why == "" {
		old := m.oldLoss(c.measured, d)
		third = best(r, d, func(egress string) bool {
			return m.outdoneBy(r, d, egress, loss) && muchBetter(d.way(egress).pooled, old) && c.mayTake(route{d.Prefix, egress}, loss, misleading)
		})
	}
	if found.lossy || third != "" {
		c.failures[route{d.Prefix, m.to}] = &failure{move: *m, ended: now, misled: found.misled || loss.plainlyAbove(d.way(m.to).pooled.recent())}
	}
	switch {
	case third != "":
		why := fmt.Sprintf("it loses %s by %s, and %s loses %s", percent(loss), m.to, third, percent(d.way(third).pooled.current()))
		redirection := Decision{Move, d.Prefix, m.to, third, c.config.nextHop(third, d.Prefix), why}
		m.to, m.at, m.newSeen = third, now, now
		return []Decision{redirection}
	case found.why != "":
		return []Decision{c.withdraw(now, d.Prefix, found.why)}
	}
	return nil
}

// outdoneBy reports whether a third egress is surely better than the loss that a moved prefix has.
func (m *move) outdoneBy(r *reading, d *destination, egress string, loss count) bool {
	if egress == m.from || egress == m.to || loss.rate() < badLoss {
		return false
	}
	w := d.way(egress)
	_, crosses := r.worstNamed(w)
	return !crosses && watched(w) && surelyBetter(w.pooled, loss)
}

// oldLoss is what the prefix would lose by its old way. That is as bad as the traffic found it, until the egress's probes plainly differ.
// A dead way gets few probes, so windows that hold the calm before the fault would make it seem far better than it is.
func (m *move) oldLoss(measured clock.Time, d *destination) count {
	probed := d.way(m.from).pooled.since(measured.Sub(m.hurtSince)).current()
	if probed.rate() > m.loss.rate() || m.loss.plainlyAbove(probed) {
		return probed
	}
	return m.loss
}

// movedTraffic has the traffic's probes since a move took effect. Flows that have yet to be traced again still hold the old way's loss from before.
func (c *Controller) movedTraffic(m *move, d *destination) history {
	if c.reach == NoRouter {
		return history{}
	}
	return d.traffic.pooled.since(c.measured.Sub(max(m.at, c.reachSince)) - takesEffectIn)
}

// movedLoss is what a moved prefix loses. Traffic that loses as it did may only show that no router has the route, so it counts if it is worse, or dead.
func (c *Controller) movedLoss(m *move, d *destination) count {
	if traffic, suffers := c.trafficSuffers(m, d, m.oldLoss(c.measured, d)); suffers {
		return traffic
	}
	if traffic := c.movedTraffic(m, d).current(); traffic.lost >= fewestOwn && !traffic.answered() {
		return traffic
	}
	return d.way(m.to).pooled.current()
}

// trafficSuffers reports whether moved traffic is clearly worse off than by its old way, whatever the new egress's probes say.
func (c *Controller) trafficSuffers(m *move, d *destination, old count) (count, bool) {
	const margin = 1.5
	before, moved := max(usualLoss, m.fault.Loss, old.rate()), c.movedTraffic(m, d)
	for _, traffic := range []count{moved[0], moved.recent()} {
		// Near total loss, the margin is on what gets through.
		clearly := traffic.rate() > margin*before || margin*(1-traffic.rate()) < 1-before
		if clearly && traffic.surprise(before) >= plain && traffic.plainlyAbove(old) {
			return traffic, true
		}
	}
	return count{}, false
}

// trafficVouches reports whether the traffic's own probes stand in for the new egress's, which have paused.
// A move has the site's agents check their paths again, and an egress's small rate can then go to traces for over 8 s.
// An egress that replaces all its flows to a prefix has no counts at all until a new one is answered.
func (m *move) trafficVouches(now clock.Time, r *reading, d *destination) bool {
	w, traffic := d.way(m.to), d.traffic.pooled[0]
	renewing := w.own.whole().sent == 0 && now.Sub(m.newSeen) < renewsIn && r.answers(m.to)
	return !w.noRoute && (w.paused() || renewing) && d.InUse == m.to && traffic.answered() && traffic.rate() <= max(m.loss.rate(), usualLoss)
}

// outwaits reports whether the new egress has only paused, while the old way is still dead. To go back would then be sure harm.
// Traffic cannot vouch while the router has yet to take the route, as after its session was down.
func (m *move) outwaits(d *destination) bool {
	w := d.way(m.to)
	return !w.noRoute && w.paused() && m.loss.rate() >= deadLoss && !d.way(m.from).pooled.recent().answered()
}

// fails says why a way is no place for traffic that could take the old one, or gives "".
func fails(w *way, before count) string {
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
