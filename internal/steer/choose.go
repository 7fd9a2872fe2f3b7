package steer

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

const (
	// badLoss moves traffic that no verdict speaks of, once it has lasted confirmFor. That outlasts the newest window, and so a blip.
	badLoss    = 0.02
	confirmFor = 6 * time.Second
	// usualLoss is what a healthy round trip may lose.
	usualLoss = 0.005
	// In 30 s, the new egress must have sent the prefix fewestOwn probes, and it and its neighbours fewestPooled.
	// With fewer, a black hole would not show in time.
	fewestOwn, fewestPooled = 8, 15
	// One host cannot speak for a prefix that is shorter than any registry gives out.
	shortest4, shortest6 = 8, 16
)

// harm is why a prefix should move.
type harm struct {
	// fault has no id if loss alone shows it.
	fault api.Fault
	loss  count
}

func (h harm) String() string {
	if h.fault.ID != "" {
		return "its traffic crosses " + h.fault.ID
	}
	return fmt.Sprintf("its traffic loses %s", percent(h.loss))
}

func percent(c count) string { return fmt.Sprintf("%.1f%%", 100*c.rate()) }

// choose moves the hurt prefixes, heaviest first, as far as the caps allow.
func (c *Controller) choose(now clock.Time, r *reading) (decisions []Decision) {
	var share float64
	for _, m := range c.moves {
		share += m.share
	}
	lossySince, left := map[netip.Prefix]clock.Time{}, map[netip.Prefix]string{}
	for _, d := range r.all {
		if c.moves[d.Prefix] != nil {
			continue
		}
		h := harm{loss: d.traffic.pooled.current()}
		from := r.oldWay(d)
		h.fault, _ = r.worstNamed(&d.traffic, d.way(from))
		if lossy(&d.traffic) {
			lossySince[d.Prefix] = cmp.Or(c.lossySince[d.Prefix], now)
		}
		since := lossySince[d.Prefix]
		confirmed := since != 0 && now.Sub(since) >= confirmFor
		if h.fault.ID == "" && !confirmed {
			continue
		}
		to := c.best(now, r, d, from, h, confirmed)
		if why := c.obstacle(now, d, from, to, share); why != "" {
			left[d.Prefix] = why
			if c.left[d.Prefix] != why {
				decisions = append(decisions, Decision{Action: Leave, Prefix: d.Prefix, From: from, Why: h.String() + ", but " + why})
			}
			continue
		}
		share += d.Share
		c.moves[d.Prefix] = &move{from: from, to: to, share: d.Share, fault: h.fault, loss: h.loss.rate(), oldSeen: now}
		why := fmt.Sprintf("%v, and %s loses %s", h, to, percent(d.way(to).pooled.current()))
		decisions = append(decisions, Decision{Move, d.Prefix, from, to, c.config.nextHop(to, d.Prefix), why})
	}
	c.lossySince, c.left = lossySince, left
	return decisions
}

func lossy(w *way) bool {
	c := w.pooled.current()
	return c.rate() >= badLoss && c.surprise(usualLoss) >= plain
}

// oldWay names the egress that traffic takes. Its traces may stop at a dead uplink, or lag or have holes after it has moved to and fro.
// So lossy traffic is taken to leave by the only egress that suffers too.
func (r *reading) oldWay(d *destination) string {
	if !lossy(&d.traffic) {
		return d.InUse
	}
	var suspects []string
	for egress, w := range d.by {
		if fault, _ := r.worstNamed(w); fault.Loss > 0 || lossy(w) {
			suspects = append(suspects, egress)
		}
	}
	if len(suspects) != 1 {
		return d.InUse
	}
	return suspects[0]
}

// obstacle says why a hurt prefix must stay, or gives "".
func (c *Controller) obstacle(now clock.Time, d *destination, from, to string, movedShare float64) string {
	// Shares that add up to the cap may round to just over it.
	const rounding = 1e-9
	shortest := shortest6
	if d.Prefix.Addr().Is4() {
		shortest = shortest4
	}
	switch f := c.flaps[d.Prefix]; {
	case d.Prefix.Bits() < shortest:
		return "it is too wide to judge by one host"
	case from == "":
		return "no trace shows which egress it takes, so no repair would be seen"
	case to == "":
		return "no other egress is shown to be better"
	case now.Sub(f.last) < f.rest:
		return fmt.Sprintf("it rests for %v after a withdrawal", f.rest)
	case len(c.moves) >= c.config.MaxPrefixes:
		return "--max-prefixes is reached"
	case movedShare+d.Share > c.config.MaxShare+rounding:
		return "it would pass --max-share"
	}
	return ""
}

// best returns the egress to move to, or "": of the better ones, the one that loses least, and then the quickest.
func (c *Controller) best(now clock.Time, r *reading, d *destination, from string, h harm, confirmed bool) string {
	var better []string
	for _, egress := range r.Egresses {
		w := d.way(egress)
		if egress == from || !c.config.nextHop(egress, d.Prefix).IsValid() || !watched(w) {
			continue
		}
		if f := c.flaps[d.Prefix]; f.failed == egress && now.Sub(f.last) < failedFor {
			continue
		}
		// What review would withdraw is not announced.
		if fails(w, d.way(from)) != "" || worse(w.pooled, h.loss) {
			continue
		}
		if avoids(r, w, &d.traffic, h) || confirmed && surelyBetter(w.pooled, h.loss) {
			better = append(better, egress)
		}
	}
	if better == nil {
		return ""
	}
	// Half a minute of probes cannot tell smaller differences.
	grade := func(egress string) int { return int(d.way(egress).pooled.current().rate() / badLoss) }
	return slices.MinFunc(better, func(a, b string) int {
		return cmp.Or(cmp.Compare(grade(a), grade(b)), cmp.Compare(d.way(a).rttMs, d.way(b).rttMs))
	})
}

// watched reports whether a way reaches the prefix itself, and is probed enough to show in time that it no longer does.
func watched(w *way) bool {
	own := w.own.whole()
	return own.sent >= fewestOwn && w.own.recent().answered() && w.pooled.whole().sent >= fewestPooled && w.pooled[0].answered()
}

// avoids reports whether a way meets no named fault, and has less than half of the harm that the traffic's fault does.
func avoids(r *reading, w, traffic *way, h harm) bool {
	if _, crosses := r.worstNamed(w); crosses || h.fault.ID == "" {
		return false
	}
	loss := w.pooled.atWorst()
	if h.fault.Loss > 0 {
		return loss <= max(h.fault.Loss, h.loss.rate())/2
	}
	return loss <= h.loss.rate()+usualLoss && w.rttMs > 0 && w.rttMs < traffic.rttMs
}

// surelyBetter asks for a quarter of the loss. A fault that both ways have just met shows only in the recent probes.
func surelyBetter(h history, than count) bool {
	return h.atWorst() <= than.rate()/4 && h.recent().rate() <= than.rate()/2 && than.above(h.whole()) >= sure
}
