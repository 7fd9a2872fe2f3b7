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
	// That takes fewestWitnesses prefixes on one egress. One alone waits until every window holds its loss.
	fewestWitnesses = 3
	confirmAloneFor = 30 * time.Second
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

// candidate is a hurt prefix that has not been moved.
type candidate struct {
	*destination
	harm
	// to is the best way for it, or "" if none is better.
	from, to string
	// lossyFor is how long its traffic has been.
	lossyFor time.Duration
}

// choose finds the hurt prefixes that have not been moved, and the best way for each.
func (c *Controller) choose(now clock.Time, r *reading) map[netip.Prefix]candidate {
	hurt := c.findHurt(now, r)
	witnessed, misleading := c.witnessed(hurt), c.misleading()
	candidates := map[netip.Prefix]candidate{}
	for _, p := range hurt {
		p.to = best(r, p.destination, func(egress string) bool {
			return egress != p.from && c.mayTake(route{p.Prefix, egress}, p.loss, misleading) && p.gainsBy(r, egress, witnessed)
		})
		// Some host is always losing probes for a few seconds.
		if p.to != "" || p.fault.ID != "" || p.lossyFor >= confirmAloneFor {
			candidates[p.Prefix] = p
		}
	}
	return candidates
}

func (c *Controller) findHurt(now clock.Time, r *reading) (hurt []candidate) {
	lossySince := map[netip.Prefix]clock.Time{}
	for _, d := range r.all {
		if c.moves[d.Prefix] != nil {
			continue
		}
		p := candidate{destination: d, harm: harm{loss: d.traffic.pooled.current()}, from: r.oldWay(d)}
		p.fault, _ = r.worstNamed(&d.traffic, d.way(p.from))
		if lossy(d.traffic.pooled) {
			lossySince[d.Prefix] = cmp.Or(c.lossySince[d.Prefix], now)
			p.lossyFor = now.Sub(lossySince[d.Prefix])
		}
		hurt = append(hurt, p)
	}
	c.lossySince = lossySince
	dropUnfelt(hurt)
	return slices.DeleteFunc(hurt, func(p candidate) bool { return p.fault.ID == "" && p.lossyFor == 0 })
}

// dropUnfelt forgets a loss that the traffic said to cross it does not feel. A trace with a hole only may cross a link, and a segment has healthy links too.
func dropUnfelt(all []candidate) {
	// Traffic still feels a fault that is on one branch of four.
	const felt = 1.0 / 4
	type crossing struct{ fault, egress string }
	probes := map[crossing]history{}
	for _, p := range all {
		// A host that loses far more than the fault does has its own trouble.
		farMore := func(c count) bool { return c.rate() > 2*p.fault.Loss && c.surprise(p.fault.Loss) >= plain }
		if own := p.traffic.own; !farMore(own.recent()) && !farMore(own.whole()) {
			key := crossing{p.fault.ID, p.from}
			probes[key] = probes[key].plus(p.traffic.own)
		}
	}
	for i := range all {
		p := &all[i]
		h := probes[crossing{p.fault.ID, p.from}]
		if p.fault.Loss > 0 && !lossAtLeast(h.recent(), felt*p.fault.Loss) && !lossAtLeast(h.whole(), felt*p.fault.Loss) {
			p.fault = api.Fault{}
		}
	}
}

// lossAtLeast also asks for more than the usual loss, by half of what is plain, since a verdict has said where to look.
func lossAtLeast(c count, rate float64) bool {
	return c.rate() >= max(rate, usualLoss) && c.surprise(usualLoss) >= plain/2
}

// pair is the egress that traffic leaves, and the one that it goes to.
type pair struct{ from, to string }

// witnessed finds the pairs for which several prefixes speak: those that have moved, those that are each surely better off,
// or all the lossy ones if together they are.
func (c *Controller) witnessed(hurt []candidate) map[pair]bool {
	type together struct {
		prefixes int
		traffic  count
		to       history
	}
	each, all := map[pair]int{}, map[pair]together{}
	for _, m := range c.moves {
		each[m.pair()]++
	}
	for _, p := range hurt {
		for egress, w := range p.by {
			if egress == p.from || p.lossyFor < confirmFor || !lossy(p.traffic.own) || !watched(w) && !p.cannotWaitFor(w) {
				continue
			}
			key := pair{p.from, egress}
			if surelyBetter(w.pooled, p.loss) {
				each[key]++
			}
			sum := all[key]
			all[key] = together{sum.prefixes + 1, sum.traffic.plus(p.traffic.own.current()), sum.to.plus(w.own)}
		}
	}
	witnessed := map[pair]bool{}
	for key, n := range each {
		witnessed[key] = n >= fewestWitnesses
	}
	for key, sum := range all {
		witnessed[key] = witnessed[key] || sum.prefixes >= 2*fewestWitnesses && surelyBetter(sum.to, sum.traffic)
	}
	return witnessed
}

func lossy(h history) bool {
	c := h.current()
	return c.rate() >= badLoss && c.surprise(usualLoss) >= plain
}

// oldWay names the egress that traffic takes. Its traces may stop at a dead uplink, or lag or have holes after it has moved to and fro.
// So lossy traffic is taken to leave by the only egress that suffers too.
func (r *reading) oldWay(d *destination) string {
	if !lossy(d.traffic.pooled) {
		return d.InUse
	}
	var suspects []string
	for egress, w := range d.by {
		if fault, _ := r.worstNamed(w); fault.Loss > 0 || lossy(w.pooled) {
			suspects = append(suspects, egress)
		}
	}
	if len(suspects) != 1 {
		return d.InUse
	}
	return suspects[0]
}

// obstacle says why a hurt prefix must stay however much room there is, or gives "".
func (c *Controller) obstacle(now clock.Time, d candidate) string {
	shortest := shortest6
	if d.Prefix.Addr().Is4() {
		shortest = shortest4
	}
	switch f := c.flaps[d.Prefix]; {
	case d.Prefix.Bits() < shortest:
		return "it is too wide to judge by one host"
	case d.from == "":
		return "no trace shows which egress it takes, so no repair would be seen"
	case d.to == "":
		return "no other egress is shown to be better"
	case now.Sub(f.last) < f.rest:
		return fmt.Sprintf("it rests for %v after a withdrawal", f.rest)
	}
	return ""
}

// gainsBy reports whether an egress is shown to be better for the prefix than the one that it takes.
func (p candidate) gainsBy(r *reading, egress string, witnessed map[pair]bool) bool {
	w := p.way(egress)
	// What review would withdraw is not announced.
	if _, harms := r.unprobedHarm(w, p.loss); harms {
		return false
	}
	works := watched(w) && fails(w, p.way(p.from).pooled.current()) == "" && !worse(w.pooled, p.loss)
	if !works && !p.cannotWaitFor(w) {
		return false
	}
	return avoids(r, w, &p.traffic, p.harm) || p.measuresBetter(w, witnessed[pair{p.from, egress}])
}

// best returns the egress to move to, or "": of those that will do, the one that loses least, and then the quickest.
func best(r *reading, d *destination, willDo func(egress string) bool) string {
	var better []string
	for _, egress := range r.Egresses {
		if willDo(egress) {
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
	return probedEnough(w) && w.own.recent().answered() && w.pooled[0].answered()
}

func probedEnough(w *way) bool {
	return w.own.whole().sent >= fewestOwn && w.pooled.whole().sent >= fewestPooled
}

// cannotWaitFor reports whether traffic gets no answers at all, and a way has lost nothing. A pause in that way's probes then holds up no move.
func (p candidate) cannotWaitFor(w *way) bool {
	return p.loss.lost > 0 && !p.loss.answered() && probedEnough(w) && w.pooled.whole().lost == 0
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

// measuresBetter is the case for a move on loss alone. A host that drops or rations its answers in bursts can look bad by one way
// and good by another, since they probe at different moments. So with no other prefix to witness, it takes longer, and the old egress must agree.
func (p candidate) measuresBetter(w *way, witnessed bool) bool {
	if witnessed {
		// The witnesses have done the waiting. Their move also slows the site's probes for some seconds.
		return p.lossyFor > 0 && muchBetter(w.pooled, p.loss) && p.loss.above(w.pooled.whole()) >= plain/2
	}
	return p.lossyFor >= confirmAloneFor && surelyBetter(w.pooled, p.loss) && surelyBetter(w.pooled, p.way(p.from).pooled.whole())
}

// muchBetter asks for a quarter of the loss. A fault that both ways have just met shows only in the recent probes.
func muchBetter(h history, than count) bool {
	return h.atWorst() <= than.rate()/4 && h.recent().rate() <= than.rate()/2
}

func surelyBetter(h history, than count) bool {
	return muchBetter(h, than) && than.above(h.whole()) >= sure
}
