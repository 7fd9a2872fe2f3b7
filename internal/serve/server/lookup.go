package server

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func (n *Node) routeLookups() {
	handleLookup(n, api.PathPaths, (*View).Paths, "prefix", "site", "addr", "near", "far")
	handleLookup(n, api.PathLinks, (*View).Links, "asn", "prefix", "addr", "near", "far")
	handleLookup(n, api.PathLimits, (*View).Limits)
	handleLookup(n, api.PathCoverage, (*View).Coverage)
	n.HandleRead("GET "+api.PathVerdicts+"/{id}/affected", n.getAffected)
	n.Handle("GET "+api.PathVerdicts+"/{id}/affected.csv", auth.Reader, n.getAffectedCSV)
}

func handleLookup[T any](n *Node, path string, find func(*View, context.Context, api.Query) (T, error), filters ...string) {
	n.HandleRead("GET "+path, func(r *http.Request, v *View) (any, error) {
		q, err := parseFilter(r, append([]string{"offset", "limit"}, filters...)...)
		if err != nil {
			return nil, err
		}
		return find(v, r.Context(), q)
	})
}

func (v *View) stamp(asOf clock.Time) api.Stamp {
	return api.Stamp{Watermark: v.Time, AsOf: asOf, EvidenceThrough: v.EvidenceThrough(), SitesBehind: v.Answer(v.Now).SitesBehind}
}

// Atlas returns what is known of addresses, which asks no shard.
func (v *View) Atlas(ctx context.Context) (*engine.Atlas, error) {
	atlas, _, err := glance(ctx, v, atlasKey, func(e engine.Lookup) *engine.Atlas { return e.Atlas })
	return atlas, err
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

// Links returns a page of links, and the verdicts on them. It refuses an address that has no open verdict, and that nothing fresh watches.
func (v *View) Links(ctx context.Context, q api.Query) (links api.LinkPage, err error) {
	s, stamp, err := v.survey(ctx)
	if err != nil {
		return links, err
	}
	subject := api.Subject{Query: api.Query{Addr: q.Addr, Near: q.Near, Far: q.Far, ASN: q.ASN}, Subnet: q.Prefix}
	a, err := v.assessUnlessFaulty(ctx, subject)
	if err == nil && cmp.Or(q.Addr, q.Near, q.Far).IsValid() && !v.stands(a.Incidents) {
		err = v.unwatched(subject, a.exposure)
	}
	if err != nil {
		return links, err
	}
	links = api.LinkPage{Stamp: stamp, Incidents: briefly(a.Incidents), Health: a.Health, MayCross: a.mayCross(), Unwatched: a.LinksUnseen}
	links.Links, links.Page = s.Find(q)
	return links, nil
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
