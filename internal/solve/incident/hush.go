package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// withoutChoked leaves out the witnesses of a light loss that have lost heavily from their first probes, if the rest can speak for it.
// That is another harm, and mostly a full policer's. A fault that grew would show on the flows that had been well too.
func (g *group) withoutChoked(ws []*witness) []*witness {
	rest := keep(ws, func(w *witness) bool { return w.Flow == nil || !w.Flow.Choked })
	if !g.BeganLight && !g.AtLimit || len(rest) == len(ws) || !g.represented(rest) {
		return ws
	}
	return rest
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
		for _, w := range g.withoutChoked(keep(g.Members, (*witness).crosses)) {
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

func (in *Incident) testRate() float32 {
	return float32(min(mostEach, in.TestRate/float64(len(in.Tested))))
}

// HoldOpen keeps any calm from ending the incident before a time.
func (in *Incident) HoldOpen(until clock.Time) {
	for _, g := range in.Groups {
		g.Settled = max(g.Settled, until)
	}
}

// DropTested lets go of the tested witnesses, whose loss has proved to be a limit's, and of those that lost with them since a time.
// They still lost the share left under the hush. That could hide a light fault, so they stay if nothing else would show one.
func (in *Incident) DropTested(left float64, since clock.Time) {
	limited := func(w *witness) bool {
		hushed := w.Flow != nil && w.Flow.Hushed >= since && w.counts().sum().rate() >= light
		return hushed || slices.Contains(in.Tested, w.key())
	}
	in.Groups = slices.DeleteFunc(in.Groups, func(g *group) bool {
		rest := slices.DeleteFunc(slices.Clone(g.Members), limited)
		mayHide := g.Rate < light && left >= g.Rate/2 && !slices.ContainsFunc(keep(rest, (*witness).crosses), suffered)
		if len(rest) == len(g.Members) || mayHide {
			return false
		}
		g.Members, g.AtLimit, in.Stale = rest, true, true
		return !g.represented(keep(rest, (*witness).crosses))
	})
}

// takes reports whether a flow may become a witness. Others across a limit that has been shown would only show it again.
func (g *group) takes(f *seam.Flow) bool { return !g.AtLimit || !f.Choked && f.Hushed == 0 }
