package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func (n *Node) routeLookups() {
	handleLookup(n, api.PathPaths, (*View).Paths, "prefix", "site", "addr", "near", "far")
	handleLookup(n, api.PathLinks, (*View).Links, "asn", "prefix", "addr", "near", "far")
	handleLookup(n, api.PathLimits, (*View).Limits)
	handleLookup(n, api.PathCoverage, (*View).Coverage)
}

func handleLookup[T any](n *Node, path string, find func(*View, context.Context, api.Query) (T, error), parameters ...string) {
	n.HandleRead("GET "+path, func(r *http.Request, v *View) (any, error) {
		q, err := api.ParseQuery(r.URL.Query(), parameters...)
		if err != nil {
			return nil, api.Errorf(api.Invalid, "%v", err)
		}
		return find(v, r.Context(), q)
	})
}

func (v *View) stamp(asOf clock.Time) api.Stamp {
	return api.Stamp{Watermark: v.Time, AsOf: asOf, EvidenceThrough: v.EvidenceThrough(), SitesBehind: v.Answer(v.Now).SitesBehind}
}

// Paths returns a page of flows. It refuses if they have no open incident, and nothing fresh watches them.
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
	sites := paths.Sites
	if q.Site != "" {
		sites = []string{q.Site}
	}
	if len(sites) > 0 && !slices.ContainsFunc(sites, func(site string) bool { return !slices.Contains(paths.SitesBehind, site) }) {
		return api.Paths{}, api.Errorf(api.Stale, "only sites that are behind watch these paths: %q", sites)
	}
	paths.SilentSince = v.silentSince(sites)
	probed, err := v.addIncidents(ctx, q, &paths)
	if err != nil || paths.Total == 0 || slices.ContainsFunc(paths.Incidents, isOpen) {
		return paths, err
	}
	// An address with no link at it is a destination.
	if _, isHop := paths.Hops[q.Addr]; isHop || q.Near.IsValid() || q.Far.IsValid() {
		err = v.FreshFor(ctx, cmp.Or(q.Near, q.Addr), cmp.Or(q.Far, q.Addr))
	}
	if err == nil && probed != 0 && v.Now.Sub(probed) > state.StaleAfter {
		err = api.Errorf(api.Stale, "these paths are not watched: none has been probed in the last %v", state.StaleAfter)
	}
	if err != nil {
		return api.Paths{}, err
	}
	return paths, nil
}

// silentSince returns the newest evidence from the sites, or 0 if one of them does not lag.
func (v *View) silentSince(sites []string) (newest clock.Time) {
	for _, site := range sites {
		at := slices.IndexFunc(v.Lagging, func(lagging state.SiteTime) bool { return lagging.Site == site })
		if at < 0 {
			return 0
		}
		newest = max(newest, v.Lagging[at].Newest)
	}
	return newest
}

// Atlas returns what is known of addresses, which asks no shard.
func (v *View) Atlas(ctx context.Context) (*engine.Atlas, error) {
	atlas, _, err := glance(ctx, v, atlasKey, func(e engine.Lookup) *engine.Atlas { return e.Atlas })
	return atlas, err
}

// addIncidents finds the verdicts on the way of any of the query's flows, whichever page is shown,
// and those at its address. It returns when those flows were last probed.
func (v *View) addIncidents(ctx context.Context, q api.Query, paths *api.Paths) (clock.Time, error) {
	q.Offset, q.Limit = 0, 0
	// The evidence's ends change all the time, so the key leaves them out, and the answer names verdicts by id.
	key := sha256.New()
	for i := range v.Verdicts {
		fmt.Fprint(key, v.Verdicts[i].ID, v.Verdicts[i].Place, v.Verdicts[i].Candidates)
	}
	type exposed struct {
		*api.Exposure
		ids map[string]bool
	}
	found, _, err := glance(ctx, v, fmt.Sprint("exposure", q, string(key.Sum(nil))), func(e engine.Lookup) exposed {
		var places []verdict.Place
		var owners []string
		for i := range v.Verdicts {
			for _, place := range v.Verdicts[i].Whereabouts() {
				places, owners = append(places, place), append(owners, v.Verdicts[i].ID)
			}
		}
		x := exposed{e.Exposure(q, places), map[string]bool{}}
		for i, flows := range x.Flows {
			x.ids[owners[i]] = x.ids[owners[i]] || flows > 0 || isAt(places[i], q, e.Atlas.Router)
		}
		return x
	})
	if err != nil {
		return 0, err
	}
	paths.Sent, paths.Lost = found.Sent, found.Lost
	paths.Incidents = slices.DeleteFunc(v.Answer(v.Now).Brief().Verdicts, func(other verdict.Verdict) bool { return !found.ids[other.ID] })
	for i := range v.Verdicts {
		if other := &v.Verdicts[i]; other.HurtsReplies(paths.Sites) && !found.ids[other.ID] {
			paths.RepliesMayCross = append(paths.RepliesMayCross, other.ID)
		}
	}
	return found.Probed, nil
}

// isAt reports whether a query is about an address that sends into the place, or is its router's.
// Traces show such an address only on flows that come the other way, which the fault may spare.
func isAt(p verdict.Place, q api.Query, router routerOf) bool {
	addr := cmp.Or(q.Addr, q.Near)
	if !addr.IsValid() || q.Far.IsValid() || q.Site != "" || q.Prefix.IsValid() {
		return false
	}
	return router.among(p.Routers, addr) || slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return router.startsAt(l, addr) })
}

// Around returns the branches between the ends of a verdict's flows.
func (v *View) Around(ctx context.Context, found *verdict.Verdict) (*api.Surroundings, error) {
	paths, _, err := glance(ctx, v, "around"+found.ID+found.Claim(), func(e engine.Lookup) *api.Surroundings {
		return e.Around(found.Evidence.Flows)
	})
	return paths, err
}

// survey sums up its coverage once, and outside the engine.
type survey struct {
	*api.Survey
	coverage func() api.Coverage
}

func (v *View) survey(ctx context.Context) (survey, api.Stamp, error) {
	if err := v.Fresh(); err != nil {
		return survey{}, api.Stamp{}, err
	}
	s, at, err := glance(ctx, v, "survey", func(e engine.Lookup) survey {
		s := e.Survey()
		return survey{s, sync.OnceValue(s.Coverage)}
	})
	return s, v.stamp(at), err
}

// Links returns a page of links.
func (v *View) Links(ctx context.Context, q api.Query) (links api.LinkPage, err error) {
	if q.Addr.IsValid() {
		err = v.FreshFor(ctx, q.Addr, q.Addr)
	} else if q.Near.IsValid() || q.Far.IsValid() {
		err = v.FreshFor(ctx, q.Near, q.Far)
	}
	if err != nil {
		return links, err
	}
	s, stamp, err := v.survey(ctx)
	if err == nil {
		links.Stamp = stamp
		links.Links, links.Page = s.Find(q)
	}
	if err != nil || q.ASN == 0 {
		return links, err
	}
	atlas, err := v.Atlas(ctx)
	for _, found := range v.Verdicts {
		if err == nil && atlas.Concerns(&found, q.ASN) {
			found.Evidence = nil
			links.Incidents = append(links.Incidents, found)
		}
	}
	return links, err
}

// Limits returns a page of the addresses that limit their replies.
func (v *View) Limits(ctx context.Context, q api.Query) (limits api.LimitPage, err error) {
	s, stamp, err := v.survey(ctx)
	if err == nil {
		limits.Stamp = stamp
		limits.Limits, limits.Page = api.PageOf(s.Limits, q)
	}
	return limits, err
}

// Coverage says how well the links and the listed prefixes are watched. The query picks a page of the prefixes that do not answer.
func (v *View) Coverage(ctx context.Context, q api.Query) (api.Coverage, error) {
	s, stamp, err := v.survey(ctx)
	if err != nil {
		return api.Coverage{}, err
	}
	unanswered, _, err := glance(ctx, v, "replies", func(e engine.Lookup) func() []api.Unanswered { return sync.OnceValue(e.Replies().Unanswered) })
	if err != nil {
		return api.Coverage{}, err
	}
	coverage := s.coverage()
	coverage.Stamp, coverage.UnansweredCount = stamp, len(unanswered())
	coverage.Unanswered, _ = api.PageOf(unanswered(), q)
	return coverage, nil
}
