package verdict

import (
	"net/netip"
	"slices"
)

// soleSite returns the site that alone sees the harm, if there is one. A verdict that loses its site pages again,
// so a place in transit gets none: one site's probes may cross it, and any site's replies, which show only later.
// A site that it had before goes only when that stops being true.
func (v *Verdict) soleSite(before string) string {
	e := v.Evidence
	site := e.Site
	if site == "" && !e.BetweenSites && len(e.Sites) == 1 && (v.Impact == nil || v.Impact.Sites <= 1) {
		site = e.Sites[0]
	}
	if site != before && v.inTransit(site) {
		return ""
	}
	return site
}

// inTransit reports whether the evidence has paths, and the place does not touch the first router on any of the site's.
func (v *Verdict) inTransit(site string) bool {
	ends := slices.Clone(v.Routers)
	for _, l := range v.Links {
		ends = append(ends, l.Near, l.Far)
	}
	return len(ends) > 0 && len(v.Evidence.Flows) > 0 && !slices.ContainsFunc(v.Evidence.Flows, func(f FlowEvidence) bool {
		first := slices.IndexFunc(f.Path, netip.Addr.IsValid)
		return f.Site == site && first >= 0 && slices.Contains(ends, f.Path[first])
	})
}
