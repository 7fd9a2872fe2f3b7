package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// First reports whether something holds for most of the flows that suffered in the oldest group, which the id was given for.
func (in *Incident) First(holds func(*seam.Flow) bool) bool {
	return len(in.Groups) > 0 && in.Groups[0].mostly(holds)
}

// Every reports whether it holds so in each group.
func (in *Incident) Every(holds func(*seam.Flow) bool) bool {
	return !slices.ContainsFunc(in.Groups, func(g *group) bool { return !g.mostly(holds) })
}

func (g *group) mostly(holds func(*seam.Flow) bool) bool {
	flows := flowsOf(g.Members, func(w *witness) bool { return w.Suffered && w.crosses() })
	all := len(flows)
	return 2*len(slices.DeleteFunc(flows, holds)) < all
}

// Revert gives an open incident back the place that it had at some time. What it has been named since belongs to another fault.
func (in *Incident) Revert(place verdict.Place, at clock.Time) {
	if v := &in.Verdict; in.Open() {
		v.State, v.Place = verdict.Named, place
		in.unname(verdict.Retesting, at)
	}
}

// Disown has an open incident give up its refuted name, with the figures that came of it. Its witnesses then stand for harm with no place.
func (in *Incident) Disown(now clock.Time) {
	v := &in.Verdict
	v.LastNamed, v.Candidates, v.Impact, v.Evidence, v.RefutedAt = nil, nil, nil, nil, now
	v.Explain(verdict.TooWeak)
	for _, g := range in.Groups {
		g.Placed = false
	}
	in.Former, in.PlacedLight, in.Inherited, in.Stale = nil, false, false, true
}

// Suffers reports whether it has a group with the id, which was last read as hurt.
func (in *Incident) Suffers(id uint32) bool {
	g := in.group(id)
	return g != nil && g.Sight == readHurt
}

// Hand passes a group, with its counts, to the incident whose harm it has proved to be.
func (in *Incident) Hand(id uint32, to *Incident) {
	if g := in.group(id); g != nil && to.group(id) == nil && len(to.Groups) < mostGroups {
		to.Groups, to.Stale = append(to.Groups, g), true
	}
	in.Keep(func(o uint32, _ bool, _ []*seam.Flow) bool { return o != id })
}
