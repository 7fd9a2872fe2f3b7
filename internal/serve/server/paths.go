package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Paths returns a page of flows, and how all of them fare. It refuses if they have no open incident, and nothing fresh watches them.
func (v *View) Paths(ctx context.Context, q api.Query) (api.Paths, error) {
	if err := v.Fresh(); err != nil {
		return api.Paths{}, err
	}
	found, at, err := glance(ctx, v, fmt.Sprint("paths", q), func(e engine.Lookup) *api.Paths { return e.Paths(q) })
	if err != nil {
		return api.Paths{}, err
	}
	paths := *found
	paths.Stamp = v.stamp(at)
	x, at, err := v.exposure(ctx, q)
	if err != nil {
		return api.Paths{}, err
	}
	paths.Standing = v.standing(q, x, at)
	sites := paths.Sites
	if q.Site != "" {
		sites = sitesOf(q)
	}
	switch {
	case len(sites) > 0 && !slices.ContainsFunc(sites, func(site string) bool { return !slices.Contains(paths.SitesBehind, site) }):
		err = api.Errorf(api.Stale, "only sites that are behind watch these paths: %q", sites)
	case paths.Total == 0 || slices.ContainsFunc(paths.Incidents, isOpen):
	case x.AtHop:
		err = v.FreshFor(ctx, cmp.Or(q.Near, q.Addr), cmp.Or(q.Far, q.Addr))
	}
	if err == nil && !slices.ContainsFunc(paths.Incidents, isOpen) && x.Probed != 0 && v.Now.Sub(x.Probed) > api.WatchedFor {
		err = api.Errorf(api.Stale, "these paths are not watched: none has been probed in the last %v", api.WatchedFor)
	}
	if err != nil {
		return api.Paths{}, err
	}
	return paths, nil
}

// exposed is an exposure with the verdicts that its flows cross, and those whose links they cross the other way.
type exposed struct {
	*api.Exposure
	atlas         *engine.Atlas
	crossed, back map[string]bool
}

// exposure reads all of the query's flows, whichever page is shown.
func (v *View) exposure(ctx context.Context, q api.Query) (exposed, clock.Time, error) {
	q.Offset, q.Limit = 0, 0
	// The evidence's ends change all the time, so the key leaves them out, and the answer names verdicts by id.
	key := sha256.New()
	for i := range v.Verdicts {
		fmt.Fprint(key, v.Verdicts[i].ID, v.Verdicts[i].Place, v.Verdicts[i].Candidates)
	}
	return glance(ctx, v, fmt.Sprint("exposure", q, string(key.Sum(nil))), func(e engine.Lookup) exposed { return expose(e, q, v.Verdicts) })
}

func expose(e engine.Lookup, q api.Query, verdicts []verdict.Verdict) exposed {
	var places []verdict.Place
	var owners []string
	for i := range verdicts {
		for _, place := range verdicts[i].Whereabouts() {
			places, owners = append(places, place), append(owners, verdicts[i].ID)
		}
	}
	x := exposed{e.Exposure(q, places), e.Atlas, map[string]bool{}, map[string]bool{}}
	for i, id := range owners {
		x.crossed[id], x.back[id] = x.crossed[id] || x.Flows[i] > 0, x.back[id] || x.Back[i] > 0
	}
	return x
}

// StandingIn is how Paths would sum up a query on a map that is at hand, as in virtual time. The view needs no node.
func (v *View) StandingIn(e engine.Lookup, q api.Query) api.Standing {
	return v.standing(q, expose(e, q, v.Verdicts), v.Time)
}

// standing gathers the facts about a query's flows, which were read at the given cut.
func (v *View) standing(q api.Query, x exposed, at clock.Time) api.Standing {
	s := api.Standing{Sites: x.Sites, Sent: x.Sent, Lost: x.Lost, PrefixesUnseen: x.Unseen, Incidents: []verdict.Verdict{}}
	// A link or an address is about the flows at it. A site or a prefix is about all its traffic, probed or not.
	m, ofTraffic := Matcher{v, x.atlas}, !x.AtHop && (q.Site != "" || x.Prefix.IsValid())
	for i := range v.Verdicts {
		found := &v.Verdicts[i]
		switch {
		case x.crossed[found.ID]:
		case x.AtHop && q.Site == "" && !q.Prefix.IsValid() && m.At(found, q), ofTraffic && m.Hurts(found, q.Site, x.Prefix),
			q.Addr.IsValid() && q.Site == "" && m.At(found, q):
			s.Untraced = append(s.Untraced, found.ID)
		case found.Open() && x.back[found.ID], !found.OutOfSight() && found.HurtsReplies(x.Sites):
			s.RepliesMayCross = append(s.RepliesMayCross, found.ID)
			continue
		case ofTraffic && m.mayHurtNow(found, x.Sites):
			s.MayCross = append(s.MayCross, found.ID)
			continue
		default:
			continue
		}
		brief := *found
		brief.Evidence, brief.Record = nil, nil
		s.Incidents = append(s.Incidents, brief)
	}
	// One fresh witness shows how a link is, but each site has its own way to a prefix.
	if network := v.Network(); !x.AtHop {
		s.SitesUnseen = slices.DeleteFunc(slices.Concat(network.SitesBehind, network.SitesQuiet), func(site string) bool { return !slices.Contains(x.Sites, site) })
	}
	facts := api.Facts{
		Now: v.Now, Heard: v.heardFrom(x.Sites), Verdicts: s.Incidents, MayCross: len(s.MayCross) + len(s.RepliesMayCross),
		Sent: s.Sent, Lost: s.Lost, Unseen: len(s.SitesUnseen) + s.PrefixesUnseen,
	}
	// The agents that probe these flows may be silent though others at their sites are not.
	if s.SilentSince = v.silentSince(x.Sites); at.Sub(x.Heard) > api.SilentAfter {
		facts.Heard, s.SilentSince = x.Heard, cmp.Or(s.SilentSince, x.Heard)
	}
	if s.Sent == s.Lost && s.Lost <= 1 {
		facts.Heard = 0
	}
	s.Health = facts.Health()
	return s
}
