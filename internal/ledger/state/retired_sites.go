package state

import "slices"

// retiredSites lists, by name, the sites that were active and are not expected back: those that an operator has retired,
// and those known only from files that verdicts outlast. One whose agents have moved to another name is not among them.
func (s *State) retiredSites() (sites []string) {
	for _, a := range s.Agents {
		if site := s.Sites[a.Site]; a.Newest != 0 && (site == nil || !site.Live) {
			sites = append(sites, a.Site)
		}
	}
	for _, v := range s.Committed.Verdicts {
		for i := 0; v.Record != nil && i < len(v.Record.Groups); i++ {
			g := &v.Record.Groups[i]
			for j := 0; g.Recorded && j < len(g.Witnesses); j++ {
				if site := g.Witnesses[j].Site; s.Sites[site] == nil {
					sites = append(sites, site)
				}
			}
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Retired reports whether a site is not expected back.
func (c *Cut) Retired(site string) bool {
	_, found := slices.BinarySearch(c.RetiredSites, site)
	return found
}
