package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// First reports whether something holds for most of the flows that suffered in the oldest group, which the id was given for.
func (in *Incident) First(holds func(*seam.Flow) bool) bool {
	if len(in.Groups) == 0 {
		return false
	}
	flows := flowsOf(in.Groups[0].Members, func(w *witness) bool { return w.Suffered && w.crosses() })
	return 2*len(slices.DeleteFunc(slices.Clone(flows), holds)) < len(flows)
}

// Revert gives an open incident back the place that it had at some time. What it has been named since belongs to another fault.
func (in *Incident) Revert(place verdict.Place, at clock.Time) {
	if v := &in.Verdict; in.Open() {
		v.State, v.Place = verdict.Named, place
		in.unname(verdict.Retesting, at)
	}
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
