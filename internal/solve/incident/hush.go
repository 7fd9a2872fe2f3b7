package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// unchoked leaves out the witnesses that have lost heavily from their first probes, if the harm is light or a limit has been shown,
// and the rest can speak for it. A fault that grew would show on the flows that had been well too.
func (in *Incident) unchoked(g *group, crossing []*witness) []*witness {
	rest := keep(crossing, func(w *witness) bool { return w.Flow == nil || !w.Flow.Choked })
	if (g.BeganLight || in.AtLimit) && len(rest) < len(crossing) && g.represented(rest) {
		return rest
	}
	return crossing
}

// beganLight reports whether a new group is for a light loss. A trial that has outlasted one takes the flows that still lose for its own.
func (in *Incident) beganLight(p *Panel) bool {
	light := p.Added == 0 && p.Rate < light || p.Placed && in.PlacedLight
	in.PlacedLight = in.PlacedLight || p.Placed && light
	return light
}

// A Tally is the probes of one witness in some time.
type Tally struct {
	Flow       *seam.Flow
	Sent, Lost float64
}

// tally leaves out the last probes, whose losses have yet to be reported.
func (in *Incident) tally(w *witness, from, to clock.Time) Tally {
	to = max(from, min(to, in.ReadAt.Add(-settling)))
	all, later := w.counts().from(from).sum(), w.counts().from(to).sum()
	return Tally{w.Flow, all.Sent - later.Sent, all.Bad - later.Bad}
}

// Unexplained returns the tallies since a time of the live witnesses that keep the incident open, and that no other fault covers.
func (in *Incident) Unexplained(from clock.Time) (all []Tally) {
	for _, g := range in.Groups {
		if g.Recorded || g.Sight == readWell {
			continue
		}
		for _, w := range in.unchoked(g, keep(g.Members, (*witness).crosses)) {
			if w.Flow != nil && w.Flow.Live && w.Cover == 0 {
				all = append(all, in.tally(w, from, in.ReadAt))
			}
		}
	}
	return all
}

// TestedLoss sums the probes of the tested witnesses between two times. A flow may be in several groups, and counts once.
func (in *Incident) TestedLoss(from, to clock.Time) (sent, lost float64) {
	var counted []seam.Key
	for w := range in.witnesses() {
		if key := w.key(); w.crosses() && w.Cover == 0 && slices.Contains(in.Tested, key) && !slices.Contains(counted, key) {
			t := in.tally(w, from, to)
			sent, lost, counted = sent+t.Sent, lost+t.Lost, append(counted, key)
		}
	}
	return sent, lost
}

// forTest gives a tested witness its share of the experiment's probes. Under the hush it gets no others.
func (in *Incident) forTest(pin seam.Pin) seam.Pin {
	if !slices.Contains(in.Tested, pin.Key) {
		return pin
	}
	if in.Hushed {
		pin = seam.Pin{Key: pin.Key, Past: pin.Past}
	}
	pin.Rate, pin.Urgent = max(pin.Rate, float32(min(mostEach, in.TestRate/float64(len(in.Tested))))), true
	return pin
}

// HoldOpen keeps any calm from ending the incident before a time.
func (in *Incident) HoldOpen(until clock.Time) {
	for _, g := range in.Groups {
		g.Settled = max(g.Settled, until)
	}
}

// Lift follows a hush that kept the loss down. Loss that took only some flows may have passed to others, so it needs a whole hold-down of full probing.
func (in *Incident) Lift(now clock.Time) {
	for _, g := range in.Groups {
		if g.Share <= 0.5 {
			g.Settled = max(g.Settled, now.Add(mostHold))
		}
	}
}

// DropTested lets go of the tested witnesses, whose loss has proved to be a limit's. Choked ones count for little from then on.
// They still lost the share left under the hush. That could hide a light fault, so they stay if nothing else would show one.
func (in *Incident) DropTested(left float64) {
	in.AtLimit = true
	in.Groups = slices.DeleteFunc(in.Groups, func(g *group) bool {
		rest := keep(g.Members, func(w *witness) bool { return !slices.Contains(in.Tested, w.key()) })
		mayHide := g.Rate < light && left >= g.Rate/2 && !slices.ContainsFunc(keep(rest, (*witness).crosses), suffered)
		if len(rest) == len(g.Members) || mayHide {
			return false
		}
		g.Members, in.Stale = rest, true
		rest = keep(rest, (*witness).crosses)
		// A group that was made for the limit's loss has no repair to prove.
		forTheLimit := !g.Placed && (g.Rate >= light || in.Policed)
		return !g.represented(rest) || forTheLimit && !g.anySuffer(in.unchoked(g, rest), in.ReadAt.Add(-holdoutsOver))
	})
}

// anySuffer reports whether some witnesses have lost more than their baseline since a time, together or alone.
func (g *group) anySuffer(ws []*witness, from clock.Time) bool {
	together := sum(ws, (*witness).counts, from).versus(g.over(leastLoss), g.Baseline) > 0
	return together || slices.ContainsFunc(ws, func(w *witness) bool { return g.standsOut(w, from) })
}
