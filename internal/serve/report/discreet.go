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
	if v.Closed != nil {
		v.Closed = &verdict.Closing{At: v.Closed.At}
	}
	concerns := func(f verdict.FlowEvidence) bool { return f.Crosses }
	if v.State == verdict.Undetermined {
		place := keepOneSuspect(&v)
		concerns = func(f verdict.FlowEvidence) bool { return f.Crosses && touches(f, place) }
	}
	if v.Evidence == nil {
		return &v
	}
	e := *v.Evidence
	v.Evidence = &e
	e.Sites, e.Prefixes, e.PrefixCount = nil, nil, 0
	e.Flows = slices.DeleteFunc(slices.Clone(e.Flows), func(f verdict.FlowEvidence) bool { return !concerns(f) })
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

// keepOneSuspect leaves an undetermined verdict only the place that its reader runs, and returns it: the one last named, or else the likeliest.
// The others may be any network's, and a way back or an end is a list of the operator's own sites and prefixes.
func keepOneSuspect(v *verdict.Verdict) (place verdict.Place) {
	suspects := v.Candidates
	v.Candidates = nil
	switch {
	case v.LastNamed != nil && Kept(v) != v:
		return v.LastNamed.Place
	case v.LastNamed != nil && len(v.ASNs) == 0 && inNetwork(v.LastNamed.Place):
		return v.LastNamed.Place
	case len(suspects) > 0 && inNetwork(suspects[0]):
		place = verdict.Place{Scope: suspects[0].Scope, Links: suspects[0].Links, Routers: suspects[0].Routers}
		v.Candidates = []verdict.Place{place}
	}
	v.LastNamed = nil
	return place
}

func inNetwork(p verdict.Place) bool { return len(p.Links)+len(p.Routers) > 0 }

// touches reports whether a flow's path shows a place. A way back or a destination has no hop to show.
func touches(f verdict.FlowEvidence, p verdict.Place) bool {
	return p.Scope != "" && !inNetwork(p) || slices.ContainsFunc(f.Path, func(hop netip.Addr) bool {
		return hop.IsValid() && (slices.Contains(p.Routers, hop) || slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Far == hop }))
	})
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
