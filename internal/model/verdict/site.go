package verdict

import (
	"net/netip"
	"slices"
)

// soleSite returns the site that alone sees the harm, if there is one. A verdict that loses its site pages again,
// so a place in transit gets none: one site's probes may cross it, and any site's replies, which show only later.
// A site that it had before goes only when that stops being true, unless a window kept it from paging.
func (v *Verdict) soleSite(old *Verdict) string {
	e := v.Evidence
	site := e.Site
	if site == "" && !e.BetweenSites && len(e.Sites) == 1 && (v.Impact == nil || v.Impact.Sites <= 1) {
		site = e.Sites[0]
	}
	if site != old.Site && v.inTransit(site) || old.Maintenance != "" && v.beyond(site) && v.inTransit(site) {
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

// BeyondSite reports whether some of the claim lies past the links out of its site's first hop.
// A silent hop counts: the first router that answers may be a provider's.
func (v *Verdict) BeyondSite() bool { return v.Evidence != nil && v.beyond(v.Site) }

func (v *Verdict) beyond(site string) bool {
	return slices.ContainsFunc(v.Evidence.Flows, func(f FlowEvidence) bool {
		return f.Site == site && (slices.ContainsFunc(v.Routers, func(r netip.Addr) bool { return slices.Index(f.Path, r) > 0 }) ||
			slices.ContainsFunc(v.Links, func(l Link) bool { return l.Far.IsValid() && slices.Index(f.Path, l.Far) > 1 }))
	})
}
