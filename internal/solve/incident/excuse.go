package incident

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// When most witnesses have recovered, the rest may show what is left of the fault, as on one member of a bundle.
// Or they suffer for another reason: a sick host, or a fault that their replies cross. The hop past the stretch
// tells these apart. What is left of the fault takes the probes that expire there too, but only those of the same flows.

const (
	// holdoutsOver is the most time over which one witness's harm is summed.
	holdoutsOver = 40 * time.Second
	// hopsTake is how long the hop is asked before another fault that is known may be blamed without its word.
	hopsTake = 8 * time.Second
)

// excuse returns the witnesses whose harm is not this fault's, and those whose hops should be asked to find out.
// It marks those whose hops have shown that it is.
func (g *group) excuse(ws []*witness, now clock.Time) (excused, doubted []*witness) {
	holdouts, from := g.holdouts(ws)
	if len(holdouts) == 0 {
		return nil, nil
	}
	rest := keep(ws, func(w *witness) bool { return !slices.Contains(holdouts, w) })
	hosts := g.sickHosts(holdouts, rest, from)
	holdouts = keep(holdouts, func(w *witness) bool { return !slices.Contains(hosts, w) })
	var own, hop count
	for _, w := range holdouts {
		own.add(w.counts().from(from).sum())
		hop.add(w.Hop.from(from).sum())
	}
	// Replies from the hop take their own way back, so only a part of them meets a fault on the way back from the targets.
	// Harm with no place may itself be on a way back, so there that proves nothing.
	passes := g.Placed && hop.versus(max(g.Baseline, min(hop.rate(), own.rate()/2)), own.rate()) >= sure
	asked := g.Asked != 0 && now.Sub(g.Asked) >= hopsTake
	var missed, lost int
	for _, w := range holdouts {
		beside := keep(rest, func(o *witness) bool { return o.Agent == w.Agent && o.at(g.hopOf(o)) == w.at(g.hopOf(w)) })
		doubted = append(append(doubted, w), beside[:min(len(beside), 1)]...)
		c := w.counts().from(from).sum()
		switch itself, others := missing([]*witness{w}, c.rate(), from), missing(beside, c.rate(), from); {
		case itself >= fairlySure && others <= -fairlySure:
			lost++
			w.Remnant = true
			continue
		case itself > 0 && others <= 0:
			missed++
		}
		if passes || asked && g.mayEcho(c) {
			excused = append(excused, w)
		}
	}
	if lost > 1 || !passes && (lost > 0 || missed > 1 && 4*missed >= 3*len(holdouts)) {
		return nil, doubted
	}
	return append(excused, hosts...), doubted
}

// holdouts returns the witnesses that go on suffering while a third of those that suffered, or more, are nearly well, and since when.
func (g *group) holdouts(ws []*witness) (holdouts []*witness, from clock.Time) {
	all := make([]series, len(ws))
	for i, w := range ws {
		all[i] = w.counts()
	}
	s := pool(all)
	if len(s) == 0 {
		return nil, 0
	}
	c := segment(s, g.Baseline, g.floor(g.Rate), g.Rate*g.Share)
	from = max(s[c.changed].At.Add(time.Second), s.newest().Add(-holdoutsOver))
	if g.Split != 0 {
		from = min(from, max(g.Split, s.newest().Add(-holdoutsOver))) // Probing them harder changes the pooled rate.
	}
	// A lossy target may have too few probes on each flow to single any out. Those that are singled out say nothing of its others.
	standsOut := func(c count) bool { return c.Bad >= 3 && c.exceeds(g.Baseline) >= changeCost }
	targets := map[netip.Addr]count{}
	for _, w := range ws {
		c := targets[w.Tuple.Dst]
		if own := w.counts().from(from).sum(); !standsOut(own) {
			c.add(own)
		}
		targets[w.Tuple.Dst] = c
	}
	var theirs, rest count
	recovered, suffered := 0, 0
	for _, w := range ws {
		own := w.counts().from(from).sum()
		if own.Sent > 0 && (w.Suffered || g.Share == 1) {
			suffered++
		}
		if standsOut(own) || !g.Placed && len(targets) > 2 && targets[w.Tuple.Dst].exceeds(g.Baseline) >= changeCost {
			holdouts = append(holdouts, w)
			theirs.add(own)
		} else if rest.add(own); own.Sent >= 3 && (w.Suffered || g.Share == 1) {
			recovered++
		}
	}
	if 3*recovered < suffered || recovered == 0 || rest.rate() > min(theirs.rate()/5, g.over(2*g.floor(g.Rate))) {
		return nil, 0
	}
	return holdouts, from
}

// sickHosts returns the holdouts of one agent and of one target, if none of that host's witnesses is well.
func (g *group) sickHosts(holdouts, rest []*witness, from clock.Time) (excused []*witness) {
	const fewest = 8 // Among few witnesses, those of one host may be all that the fault hurts.
	for _, host := range []func(*witness) netip.Addr{
		func(w *witness) netip.Addr { return w.Tuple.Src }, func(w *witness) netip.Addr { return w.Tuple.Dst },
	} {
		var worst []*witness
		for _, w := range holdouts {
			same := func(o *witness) bool { return host(o) == host(w) && !slices.Contains(excused, o) }
			var others count
			for _, o := range keep(rest, same) {
				others.add(o.counts().from(from).sum())
			}
			own := keep(holdouts, same)
			if len(own) > len(worst) && others.versus(g.Baseline, w.counts().from(from).sum().rate()) < fairlySure {
				worst = own
			}
		}
		// Two hosts of either sort that are sick at once are less likely than what is left of the fault.
		sufferers := len(keep(rest, func(w *witness) bool { return w.Suffered || g.Share == 1 }))
		if (len(worst) > 1 || len(worst)+len(excused) == len(holdouts)) && sufferers >= max(fewest, len(worst)) {
			excused = append(excused, worst...)
		}
	}
	return excused
}

// hopOf returns the TTL of the hop past a witness's stretch, or 0 if there is none to ask. For harm with no place it is the last router.
func (g *group) hopOf(w *witness) int {
	ttl := w.To
	for !g.Placed && ttl > 0 && !w.at(ttl).IsValid() {
		ttl--
	}
	if !w.at(ttl).IsValid() {
		return 0
	}
	return ttl
}

// missing is the evidence that their hop misses the probes of some witnesses at a rate.
func missing(ws []*witness, rate float64, from clock.Time) float64 {
	var sum count
	for _, w := range ws {
		sum.add(w.Hop.from(from).sum())
	}
	return sum.versus(rate, rate/8)
}

// mayEcho reports whether a witness suffers about as much as it would if its replies crossed another fault that is placed.
func (g *group) mayEcho(c count) bool {
	return slices.ContainsFunc(g.echoes, func(e echo) bool {
		least := g.over(1 - (1-e.rate)/(1-e.rate/2)) // A fault in both directions shows as twice its size.
		return c.rate() < 3*g.over(e.rate) && (e.bursts || c.rate() >= least || c.versus(max(c.rate(), g.Baseline), least) < sure)
	})
}

// An echo is the loss, or the share of late replies, at another fault.
type echo struct {
	rate   float64
	bursts bool
}
