package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A link may drop all of some flows. Agents keep only flows that work, so once the dead ones are gone, as after
// an upgrade, every flow across it is a survivor and shows nothing. Only new flows, kept whatever their fate, can.

const (
	// deadRate is the loss from which agents give a flow up.
	deadRate = 0.8
	// A sample is enough once so many of its flows should have died, or it has mostSampled. Trials may put the share at twice the truth.
	expectedDead, mostSampled = 10, 96
)

// lacksSample reports whether only survivors speak for the group.
func (g *group) lacksSample(now clock.Time) bool {
	unlisted := slices.ContainsFunc(g.Members, func(w *witness) bool { return w.Agent == "" })
	if g.AddedMs > 0 || g.Recorded || g.Rate < deadRate && !unlisted && !g.Kills {
		return false
	}
	watched := keep(g.Members, func(w *witness) bool { return w.crosses() && g.reports(w, now) })
	// One that its agent has ended still reports for a while, so it must have been answered.
	revived := func(w *witness) bool {
		return w.Suffered && (w.Worse || !g.Kills) && w.Counts[len(w.Counts)-1].Count.rate() < 1
	}
	return slices.ContainsFunc(watched, (*witness).traceable) && !slices.ContainsFunc(watched, revived) &&
		float64(len(g.Sampled)) < min(expectedDead/g.deadShare(), mostSampled)
}

// deadShare is the part of the flows that would die. Nothing has measured it if the group is about a lesser loss,
// or is of flows that were picked because they end at a router.
func (g *group) deadShare() float64 {
	if g.Kills || !g.Placed && slices.ContainsFunc(g.Members, (*witness).atDeadEnd) {
		return float64(expectedDead) / mostSampled
	}
	return g.Rate * g.Share
}

// noteKilled looks for dead flows among the witnesses that stand out, and that nothing excuses.
func (g *group) noteKilled(telling, remnants []*witness) {
	for _, w := range telling {
		if g.AddedMs == 0 && g.Rate < deadRate && (worse(w) || slices.Contains(remnants, w)) && w.dead() {
			w.Worse, g.Kills = true, true
		}
	}
}

// ToSample returns the flows beside which new ones must be tried before the incident can clear.
func (in *Incident) ToSample(now clock.Time) (flows []*seam.Flow) {
	for _, g := range in.Groups {
		if in.Open() && g.Sight != readHurt && g.lacksSample(now) {
			flows = append(flows, flowsOf(g.Members, func(w *witness) bool { return w.traceable() && w.crosses() })...)
		}
	}
	return flows
}

// mayEndInStretch reports whether a flow's trace stops in a witness's stretch, or that goes on to the target and the way back.
func (w *witness) mayEndInStretch(f *seam.Flow, world *World) bool {
	if shift, ok := w.find(f, world); ok && w.atDeadEnd() {
		return lastAnswer(f) == w.To+shift
	}
	at := w.locate(f, world)
	return w.To > 0 && (at == stopsShort || at == onStretch && w.To > len(w.Path))
}

// Sample takes new flows that were kept whatever their fate. Those that end in a group's stretch become its witnesses.
func (in *Incident) Sample(flows []*seam.Flow, world *World, now clock.Time) {
	for _, g := range in.Groups {
		var dead []*witness
		for i := 0; i < len(flows) && g.lacksSample(now); i++ {
			f := flows[i]
			at := slices.IndexFunc(g.Members, func(w *witness) bool { return w.mayEndInStretch(f, world) })
			switch {
			case f.Reached && g.enlist(f, world) != nil && !slices.Contains(g.Sampled, f.ID):
				g.Sampled = append(slices.Clip(g.Sampled), f.ID)
			case !f.Reached && at >= 0:
				like := g.Members[at]
				w := newWitness(f, like.From, like.To)
				w.Path, w.Position, w.Suffered, w.Worse = like.Path, stopsShort, true, g.Kills
				dead = append(dead, w)
			}
		}
		if len(dead) > 0 {
			// Survivors make way.
			spare := len(g.Members) + len(dead) - MostWitnesses/2
			g.Members = keep(g.Members, func(w *witness) bool { spare--; return spare < 0 || w.Suffered || w.Agent == "" })
			g.Rate, g.Share, g.Sampled = 1, g.deadShare(), nil
			in.fill(g, dead, now)
		}
	}
}
