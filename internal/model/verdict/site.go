package verdict

import (
	"net/netip"
	"slices"
)

// SoleSite returns the site that alone sees the harm, if there is one. A verdict that loses its site pages again,
// so a place in transit gets none: one site's probes may cross it, and any site's replies, which show only later.
// A site that it had before goes only when that stops being true, unless a window kept it from paging.
func (v *Verdict) SoleSite(old *Verdict) string {
	site := v.SeenOnlyFrom()
	if site != old.Site && v.inTransit(site, v.Place) || old.Maintenance != "" && v.beyond(site) && v.inTransit(site, v.Place) {
		return ""
	}
	return site
}

// SeenOnlyFrom returns the one site that has seen the harm so far, wherever it lies, or "".
func (v *Verdict) SeenOnlyFrom() string {
	e := v.Evidence
	switch {
	case e == nil:
		return v.Site
	case e.Site == "" && !e.BetweenSites && len(e.Sites) == 1 && (v.Impact == nil || v.Impact.Sites <= 1):
		return e.Sites[0]
	}
	return e.Site
}

// followSite also takes the site from harm that had it with no name, if that proves to lie in transit.
// It waits until an alert starts or gets new labels anyway, so that the change pages nobody. Until then a window on the site can hold the harm.
func (v *Verdict) followSite(old *Verdict) {
	v.Site = v.SoleSite(old)
	firstNetwork := old.State == Undetermined && old.LastNamed == nil && len(old.ASNs) == 0 && len(v.ASNs) > 0
	if v.Severity == Info || old.Maintenance != "" || v.Site == old.Site && !v.Severity.Above(old.Graded()) && !firstNetwork {
		return
	}
	places := v.Candidates
	if len(places) == 0 {
		places = []Place{v.Place}
	}
	if !slices.ContainsFunc(places, func(p Place) bool { return !v.inTransit(v.Site, p) }) {
		v.Site = ""
	}
}

// inTransit reports whether the evidence has paths, and a place does not touch the first router on any of the site's.
func (v *Verdict) inTransit(site string, p Place) bool {
	ends := slices.Clone(p.Routers)
	for _, l := range p.Links {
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
