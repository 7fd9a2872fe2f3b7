package report

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
)

// forProvider returns a verdict with only what concerns the networks that it names: the place, the counts, and the paths across it.
func forProvider(whole *verdict.Verdict) *verdict.Verdict {
	v := *whole
	v.Impact = nil
	if v.Evidence == nil {
		return &v
	}
	e := *v.Evidence
	v.Evidence = &e
	e.Sites, e.Prefixes, e.PrefixCount = nil, nil, 0
	e.Flows = slices.DeleteFunc(slices.Clone(e.Flows), func(f verdict.FlowEvidence) bool { return !f.Crosses })
	crossed := map[netip.Addr]bool{{}: true}
	for _, f := range e.Flows {
		for _, hop := range f.Path {
			crossed[hop] = true
		}
	}
	e.Rivals = nil
	for _, r := range whole.Evidence.Rivals {
		if liesOn(r.Place, crossed) {
			e.Rivals = append(e.Rivals, withoutEnds(r))
		}
	}
	return &v
}

// liesOn reports whether some hops hold the far end of each of a place's links, and one of its routers if it has any.
func liesOn(p verdict.Place, hops map[netip.Addr]bool) bool {
	if len(p.Routers) > 0 {
		return slices.ContainsFunc(p.Routers, func(addr netip.Addr) bool { return hops[addr] })
	}
	return !slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return !hops[l.Far] })
}

// withoutEnds words a rival without its lists of prefixes and sites, and without the names of egresses, which are other providers'.
func withoutEnds(r verdict.Rival) verdict.Rival {
	switch r.Scope {
	case verdict.ScopeReturnPath:
		r.Place, r.What = verdict.Place{}, "a fault on the way back"
	case verdict.ScopeDestination:
		r.Place, r.What = verdict.Place{}, "a fault at the destinations"
	case "":
		if len(r.Sites) > 0 {
			r.Place, r.What = verdict.Place{}, "a fault at our own site"
		}
	}
	if r.Direction == nil {
		return r
	}
	d := *r.Direction
	d.Borrowed = slices.Clone(d.Borrowed)
	for i := range d.Borrowed {
		d.Borrowed[i][0].Agent, d.Borrowed[i][1].Agent = d.Borrowed[i][0].Site, "another way out"
	}
	r.Direction = &d
	return r
}
