package steer

import (
	"fmt"
	"net/netip"

	"hopscope/internal/model/clock"
)

// convoy is the probes to all that went from one egress to another.
type convoy struct {
	old, new    history
	lastRouters map[neighbours]bool
}

type convoys map[pair]*convoy

func (all convoys) add(measured clock.Time, m *move, d *destination) {
	// Where the old way is dead, any loss on the new one is the lesser harm.
	if !m.oldLoss(measured, d).answered() || !d.way(m.from).own.whole().answered() {
		return
	}
	if all[m.pair()] == nil {
		all[m.pair()] = &convoy{lastRouters: map[neighbours]bool{}}
	}
	c := all[m.pair()]
	c.old = c.old.plus(d.way(m.from).own.since(measured.Sub(m.hurtSince)))
	c.new = c.new.plus(d.way(m.to).own)
	c.lastRouters[d.neighbours()] = true
}

// convoys also counts the prefixes that the new way has just failed, or each withdrawal would take its proof away from the rest.
// It leaves them out if the fault is theirs alone: they are behind few last routers, or surely lose more.
func (c *Controller) convoys(now clock.Time, r *reading) convoys {
	moved, failed := convoys{}, convoys{}
	for _, d := range r.all {
		if m := c.moves[d.Prefix]; m != nil {
			moved.add(c.measured, m, d)
		}
		for _, egress := range r.Egresses {
			if f := c.failures[route{d.Prefix, egress}]; f != nil && f.recent(now) {
				failed.add(c.measured, &f.move, d)
			}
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
func (c *Controller) reviewTogether(now clock.Time, r *reading, misleading map[netip.Addr]bool) (decisions []Decision) {
	convoys := c.convoys(now, r)
	for _, prefix := range c.movedPrefixes() {
		m, d := c.moves[prefix], r.byPrefix[prefix]
		all, old := convoys[m.pair()], m.oldLoss(c.measured, d)
		if all == nil || !worse(all.new, all.old.current()) {
			continue
		}
		if old.answered() && !old.plainlyAbove(d.way(m.to).pooled.recent()) {
			why := fmt.Sprintf("%s loses %s of all that was moved to it, and %s %s", m.to, percent(all.new.recent()), m.from, percent(all.old.current()))
			decisions = append(decisions, c.settle(now, r, d, finding{why: why, lossy: true}, misleading)...)
		}
	}
	return decisions
}
