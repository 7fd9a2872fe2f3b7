package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// No trace shows a way back. But only the replies to one site and from it can cross a fault on its uplink.

// beyond reports whether the fault is on an uplink that most of a harm's replies avoid. Only those to its site and from it cross there.
func (s *Solver) beyond(w *harm, in *problem) bool {
	site := s.uplinkOf(in)
	if site == "" {
		return false
	}
	enters := s.entersBy(in, site)
	return w.mostly(func(f *seam.Flow) bool { return f.Site != site && !f.Peer && !enters(f) })
}

// hostedBehind reports whether the fault is on an uplink, and most of a harm's flows go to its site. All their replies leave by it.
func (s *Solver) hostedBehind(w *harm, in *problem) bool {
	site := s.uplinkOf(in)
	return site != "" && w.mostly(s.entersBy(in, site))
}

// entersBy returns a test for the flows that come into a site against the direction of its faulty uplink.
// Where no address shows that, they pass the last router before the site's agents.
func (s *Solver) entersBy(in *problem, site string) func(*seam.Flow) bool {
	var agents, doors []netip.Addr
	t := s.finder(in)
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site == site {
			agents = including(agents, f.Tuple.Src)
		}
	}
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site != site && f.Reached && len(f.Hops) > 0 && slices.Contains(agents, f.Tuple.Dst) {
			doors = including(doors, f.Hops[len(f.Hops)-1].Addr)
		}
	}
	out := linksOut(in.Links, in.verdict().Evidence)
	return func(f *seam.Flow) bool {
		for _, step := range f.Steps() {
			back := []verdict.Link{{Near: step.Near, Far: step.Far}}
			// The far end of the uplink passes for that last router if the site's own is silent.
			door := slices.Contains(doors, step.Far) && slices.ContainsFunc(out, func(l verdict.Link) bool { return !s.kin(l.Far, step.Far) })
			if f.Site != site && step.Far.IsValid() && (door || anyPair(out, back, s.opposite)) {
				return true
			}
		}
		return false
	}
}

// linksOut returns those of the links that lead out of the first router of a flow in the evidence.
func linksOut(links []verdict.Link, e *verdict.Evidence) []verdict.Link {
	return slices.DeleteFunc(slices.Clone(links), func(l verdict.Link) bool {
		return e == nil || !plain(l) || !slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool { return f.Crosses && slices.Index(f.Path, l.Near) == 0 })
	})
}

// uplinkOf returns the one site whose probes cross the fault, if that is on links out of its first router.
func (s *Solver) uplinkOf(in *problem) string {
	e := in.verdict().Evidence
	if e == nil || len(in.Links) == 0 || len(in.Routers) > 0 {
		return ""
	}
	out := linksOut(in.Links, e)
	for _, l := range in.Links {
		if !slices.Contains(out, l) && !anyPair(out, []verdict.Link{l}, s.opposite) {
			return ""
		}
	}
	// The census counts the other sites' flows to this one's agents too.
	sites := e.Sites
	if t := s.finder(in); t != nil && len(sites) > 1 {
		sites = s.sendersAmong(t.Members, in.Holds)
	}
	if len(sites) != 1 {
		return ""
	}
	return sites[0]
}
