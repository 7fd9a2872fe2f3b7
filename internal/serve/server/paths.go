package server

import (
	"context"
	"fmt"
	"slices"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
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
	s := api.Subject{Query: q, Traffic: true, WholeWay: true}
	a, err := v.assess(ctx, s)
	if err != nil {
		return api.Paths{}, err
	}
	paths.Standing = a.Standing
	paths.Incidents = briefly(a.Incidents)
	sites := paths.Sites
	if q.Site != "" {
		sites = sitesOf(q)
	}
	switch x := a.exposure; {
	case v.allBehind(sites):
		err = api.Errorf(api.Stale, "only sites that are behind watch these paths: %q", sites)
	case paths.Total == 0 || slices.ContainsFunc(paths.Incidents, isOpen):
	case x.AtHop:
		err = v.unwatched(s, x)
	case x.Probed != 0 && v.Now.Sub(x.Probed) > api.WatchedFor:
		err = api.Errorf(api.Stale, "these paths are not watched: none has been probed in the last %v", api.WatchedFor)
	}
	if err != nil {
		return api.Paths{}, err
	}
	return paths, nil
}

// briefly leaves out the verdicts' evidence.
func briefly(verdicts []verdict.Verdict) []verdict.Verdict {
	return verdict.Answer{Verdicts: verdicts}.Brief().Verdicts
}
