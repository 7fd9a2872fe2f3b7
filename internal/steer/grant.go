package steer

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
)

// The caps are shared out afresh at every reading, heaviest first, so they hold whatever the weights and the order of events.
// A route carries every listed prefix inside it that has none of its own. So each of those is moved too, or held on its egress.

// allotment is what one reading's moves have taken of the caps.
type allotment struct {
	config Config
	// routed has the prefixes that need a route, and unseen counts those that are carried with no row to show how they fare.
	routed map[netip.Prefix]bool
	unseen int
	share  float64
}

// take makes room for a prefix and all inside it, or says why there is none.
func (a *allotment) take(d *destination, unseen int, unseenShare float64) string {
	// Shares that add up to the cap may round to just over it.
	const rounding = 1e-9
	nest := append([]*destination{d}, d.inside...)
	nest = slices.DeleteFunc(nest, func(inner *destination) bool { return a.routed[inner.Prefix] })
	switch {
	case len(a.routed)+a.unseen+len(nest)+unseen > a.config.MaxPrefixes:
		return "--max-prefixes is reached"
	case a.share+d.Share+unseenShare > a.config.MaxShare+rounding:
		return "it would pass --max-share"
	}
	for _, inner := range nest {
		a.routed[inner.Prefix] = true
	}
	a.unseen += unseen
	a.share += d.Share + unseenShare
	return ""
}

// grant announces the candidates that fit, and withdraws the moves that no longer do.
func (c *Controller) grant(now clock.Time, r *reading, candidates map[netip.Prefix]candidate) (decisions []Decision) {
	wanted, refused := maps.Clone(c.moves), map[netip.Prefix]string{}
	for prefix, p := range candidates {
		if refused[prefix] = c.obstacle(now, p); refused[prefix] == "" {
			wanted[prefix] = &move{from: p.from, to: p.to, at: now, hurtSince: now.Add(-p.lossyFor), fault: p.fault, loss: p.loss, newSeen: now, oldSeen: now}
		}
	}
	granted, holds := c.fit(now, r, wanted, refused)
	for _, prefix := range c.movedPrefixes() {
		if granted[prefix] == nil {
			decisions = append(decisions, c.withdraw(now, prefix, refused[prefix]))
		}
	}
	for _, prefix := range slices.SortedFunc(maps.Keys(holds), netip.Prefix.Compare) {
		if egress := holds[prefix]; c.held[prefix] != egress {
			decisions = append(decisions, Decision{Hold, prefix, egress, egress, c.config.nextHop(egress, prefix), "the route to a prefix around it would carry it along"})
		}
	}
	left := map[netip.Prefix]string{}
	for _, d := range r.all {
		p, hurt := candidates[d.Prefix]
		switch {
		case !hurt:
		case granted[d.Prefix] != nil:
			why := fmt.Sprintf("%v, and %s loses %s", p.harm, p.to, percent(p.way(p.to).pooled.current()))
			decisions = append(decisions, Decision{Move, p.Prefix, p.from, p.to, c.config.nextHop(p.to, p.Prefix), why})
		default:
			left[d.Prefix] = refused[d.Prefix]
			if c.left[d.Prefix] != left[d.Prefix] {
				decisions = append(decisions, Decision{Action: Leave, Prefix: p.Prefix, From: p.from, Why: p.String() + ", but " + left[d.Prefix]})
			}
		}
	}
	c.moves, c.left = granted, left
	return append(decisions, c.release(holds)...)
}

// fit returns the wanted moves that may stand, and the holds that they need. It notes why it refuses the rest.
func (c *Controller) fit(now clock.Time, r *reading, wanted map[netip.Prefix]*move, refused map[netip.Prefix]string) (granted map[netip.Prefix]*move, holds map[netip.Prefix]string) {
	for {
		granted = map[netip.Prefix]*move{}
		room := allotment{config: c.config, routed: map[netip.Prefix]bool{}}
		for _, d := range r.all {
			if wanted[d.Prefix] == nil {
				continue
			}
			unseen, unseenShare := c.unseen(r, d)
			// What takes a dead way with it has nothing to lose.
			if unseen > 0 && wanted[d.Prefix].loss.rate() < deadLoss {
				refused[d.Prefix] = fmt.Sprintf("its route would carry %d listed prefixes that this site does not probe", unseen)
				continue
			}
			if refused[d.Prefix] = room.take(d, unseen, unseenShare); refused[d.Prefix] == "" {
				granted[d.Prefix] = wanted[d.Prefix]
			}
		}
		holds, blocked := c.holdsFor(now, r, granted)
		if len(blocked) == 0 {
			return granted, holds
		}
		// Their room goes to others.
		for prefix, why := range blocked {
			refused[prefix] = why
			delete(wanted, prefix)
		}
	}
}

// unseen counts the listed prefixes inside one that have neither a row nor a hold, and gives their share.
func (c *Controller) unseen(r *reading, d *destination) (prefixes int, share float64) {
	prefixes, share = d.Inside, d.InsideShare
	for _, inner := range d.inside {
		if inner.Share > 0 {
			prefixes--
			share -= inner.Share
		}
	}
	if prefixes <= 0 || prefixes <= len(c.heldUnseen(r, d)) {
		return 0, 0
	}
	return prefixes, share
}

// heldUnseen returns the held prefixes inside one whose rows have gone, as while an agent replaces its flows.
func (c *Controller) heldUnseen(r *reading, d *destination) (gone []netip.Prefix) {
	if d.Inside <= len(d.inside) {
		return nil
	}
	for prefix := range c.held {
		if r.byPrefix[prefix] == nil && within(prefix, d.Prefix) {
			gone = append(gone, prefix)
		}
	}
	return gone
}

// holdsFor gives the egress to hold each prefix on that a granted move would carry. It blocks the moves that carry one which cannot be held.
func (c *Controller) holdsFor(now clock.Time, r *reading, granted map[netip.Prefix]*move) (holds, blocked map[netip.Prefix]string) {
	holds, blocked = map[netip.Prefix]string{}, map[netip.Prefix]string{}
	for prefix := range granted {
		d := r.byPrefix[prefix]
		for _, gone := range c.heldUnseen(r, d) {
			holds[gone] = c.held[gone]
		}
		for _, inner := range d.inside {
			if granted[inner.Prefix] != nil {
				continue
			}
			egress := c.ownWay(now, r, inner)
			holds[inner.Prefix] = egress
			// The router may fail over from a dead way, and a hold would undo that.
			if !c.config.nextHop(egress, inner.Prefix).IsValid() || inner.deadBy(egress) {
				blocked[prefix] = cmp.Or(blocked[prefix], fmt.Sprintf("its route would carry %v, which can be neither moved nor held", inner.Prefix))
			}
		}
	}
	return holds, blocked
}

// ownWay names the egress that the router would choose for a prefix. Traces lag behind a withdrawal, and under a moved prefix they follow that.
func (c *Controller) ownWay(now clock.Time, r *reading, d *destination) string {
	if m := c.moves[d.Prefix]; m != nil {
		return m.from
	}
	if f := c.flaps[d.Prefix]; c.held[d.Prefix] == "" && now.Sub(f.last) < firstRest {
		return f.ended.from
	}
	return cmp.Or(c.held[d.Prefix], r.oldWay(d))
}

// deadBy reports whether one egress has stopped reaching a prefix that another does.
func (d *destination) deadBy(egress string) bool {
	for other, w := range d.by {
		if other != egress && watched(w) {
			return d.way(egress).pooled.current().rate() >= deadLoss || d.InUse == egress && d.traffic.pooled.current().rate() >= deadLoss
		}
	}
	return false
}

// release withdraws the holds that are no longer needed. It comes after the withdrawal of the routes around them.
func (c *Controller) release(needed map[netip.Prefix]string) (decisions []Decision) {
	for _, prefix := range slices.SortedFunc(maps.Keys(c.held), netip.Prefix.Compare) {
		if egress := c.held[prefix]; needed[prefix] == "" && c.moves[prefix] == nil {
			decisions = append(decisions, Decision{Withdraw, prefix, egress, egress, c.config.nextHop(egress, prefix), "no prefix around it is moved"})
		}
	}
	c.held = needed
	return decisions
}
