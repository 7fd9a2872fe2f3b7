package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// Links into one address are taken for one link until its router's way of answering is known.
// But where other flows into that address were shown to be well, it stands for several.

// twoWaysIn reports whether a finding and the incident have links from different routers into such an address, and none in common.
func (s *Solver) twoWaysIn(in *problem, f *finding) bool {
	if len(in.Routers)+len(f.Routers) > 0 || in.holds(f) {
		return false
	}
	same := func(a, b verdict.Link) bool {
		return a.Far == b.Far && s.atlas.router(a.Near).ID == s.atlas.router(b.Near).ID
	}
	return !anyPair(in.Links, f.Links, same) && anyPair(in.Links, f.Links, func(a, b verdict.Link) bool {
		all := place{Kind: arrival, Far: a.Far}
		return a.Far == b.Far && plain(a) && plain(b) && !slices.Contains(in.Holds, all) && !slices.Contains(f.Holds, all)
	})
}

// twoUplinks reports whether those two links each lead out of a first router.
func (s *Solver) twoUplinks(in *problem, f *finding) bool {
	return s.twoWaysIn(in, f) && len(linksOut(in.Links, in.verdict().Evidence)) > 0 && len(linksOut(f.Links, f.Evidence)) > 0
}

// laterWayIn reports whether a finding is a second fault beside a named one, on another link into the same address.
// Onsets must tell, since the two near addresses may be one router's. An uplink's is loose: its site's replies suffered before.
func (s *Solver) laterWayIn(in *problem, t *trial) bool {
	refound := t.Problem == in.ID && t.Joined != 0 // It is dated anew, from a past that may not reach its onset.
	if in.verdict().State != verdict.Named || in.Began.atOnce(t.Began) || refound {
		return false
	}
	return s.twoUplinks(in, &t.Finding) || s.twoWaysIn(in, &t.Finding) && t.Began.From > in.Began.To
}
