package solve

// A reroute brings a delay to the flows that it moves, or to those whose replies it happens to move. One that all flows
// of a place have, from several sites and on the paths that they had before, is not that reroute's.

// besideReroute reports whether the routes that changed as a delay began leave it unexplained. A later change may add to it.
func (s *Solver) besideReroute(in *problem, w *harm) bool {
	const fewestSites, fewestFlows = 3, 12
	if s.Now.Sub(in.Began.At) > 3*stirLag {
		return in.BesideReroute && !s.stirred(s.Now)
	}
	t := first(s.Trials, func(t *trial) bool { return t.ID == w.Trial })
	if t == nil || w.Symptom != delay || !w.Even || w.Unsteady || w.Excess < slightDetour || !s.stirredBefore(in.Began.At) {
		// Later trials find it uneven, since the flows that did move have learnt the delay.
		return in.BesideReroute
	}
	// Flows that have moved are no longer among those that suffer, so they are counted from all members.
	var sites []string
	stayed, left, across := 0, 0, s.atlas.selector(t.Suspect)
	for _, m := range t.Members {
		f := m.Flow
		switch _, crosses := locate(&across, f); {
		case f.Moved && in.Began.At.Sub(f.Since) < history, f.Since > in.Began.At, !crosses && m.Seed:
			left++
		case crosses && f.Traced > in.Began.At && m.since(0).K > 0:
			stayed, sites = stayed+1, including(sites, f.Site)
		}
	}
	// A few always seem to have stayed. But one branch less moves most flows of the others too.
	return len(sites) >= fewestSites && stayed >= fewestFlows && 8*stayed > left
}
