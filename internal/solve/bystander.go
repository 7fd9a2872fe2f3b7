package solve

import (
	"slices"

	"hopscope/internal/model/seam"
)

// A reroute brings a delay to the flows that it moves, or to those whose replies it happens to move. One that all flows
// of a place have, from several sites and on the paths that they had before, is not that reroute's.

// besideReroute reports whether the routes that changed as a delay began leave it unexplained. A later change may add to it.
func (s *Solver) besideReroute(in *incident, w *worry) bool {
	const fewestSites = 3
	if s.Now.Sub(in.Began.At) > 3*stirLag {
		return in.BesideReroute && !s.stirred(s.Now)
	}
	if in.BesideReroute || w.Symptom != delay || !w.Even || w.Unsteady || w.Excess < slightDetour || !s.stirredBefore(in.Began.At) {
		// Only the first trial can tell. For later ones, flows that have moved since count as well.
		return in.BesideReroute
	}
	stayed := slices.DeleteFunc(slices.Clone(w.Sufferers), func(f *seam.Flow) bool {
		return f.Traced < in.Began.At || f.Moved && in.Began.At.Sub(f.Since) < history
	})
	var sites []string
	for _, f := range stayed {
		sites = including(sites, f.Site)
	}
	return len(sites) >= fewestSites && 2*len(stayed) > len(w.Sufferers)
}
