package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Network returns the current verdicts, with their evidence, and the health of the whole network. It does not check that they may be served.
func (v *View) Network() api.Answer {
	a := api.Answer{Answer: v.Answer(v.Now), SitesBlind: v.Blind}
	for _, site := range v.Lagging {
		if v.Now.Sub(site.Newest) > api.SilentAfter && !slices.Contains(a.SitesBehind, site.Site) {
			a.SitesQuiet = append(a.SitesQuiet, site.Site)
		}
	}
	facts := api.Facts{Now: v.Now, Heard: a.EvidenceThrough, Unseen: len(a.SitesBehind) + len(a.SitesQuiet)}
	for i := range a.Verdicts {
		if !api.IsHost(&a.Verdicts[i]) {
			facts.Verdicts = append(facts.Verdicts, a.Verdicts[i])
		}
	}
	if a.Health = facts.Health(); v.Fresh() != nil {
		a.Health = api.Unknown
	}
	return a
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

// heardFrom is how far the evidence of some sites goes.
func (v *View) heardFrom(sites []string) clock.Time {
	if since := v.silentSince(sites); since != 0 {
		return min(since, v.EvidenceThrough())
	}
	return v.EvidenceThrough()
}

// Filtered returns the verdicts that a query selects, and the health of what it asks about. It refuses if nothing fresh watches that.
func (v *View) Filtered(ctx context.Context, q api.Query) (api.Answer, error) {
	a := v.Network()
	if err := v.Fresh(); err != nil || q == (api.Query{Limit: q.Limit}) {
		return a, err
	}
	// With no verdicts there is nothing to match, and so no need of the atlas.
	m, unmatched := Matcher{view: v}, error(nil)
	if len(v.Verdicts) > 0 {
		m, unmatched = v.Matcher(ctx, q)
	}
	a.Verdicts = nil
	for i := range v.Verdicts {
		switch found := &v.Verdicts[i]; {
		case !m.At(found, q):
		case m.Hurts(found, q.Site, q.Prefix):
			a.Verdicts = append(a.Verdicts, *found)
		case m.mayHurtNow(found, sitesOf(q)):
			a.MayCross = append(a.MayCross, found.ID)
		}
	}
	facts := api.Facts{Now: v.Now, Heard: v.heardFrom(sitesOf(q)), Verdicts: a.Verdicts, MayCross: len(a.MayCross)}
	if !v.stands(a.Verdicts) {
		var err error
		if facts.Unseen, err = v.watched(ctx, q, &a); errors.Join(unmatched, err) != nil {
			return a, unthrottled(cmp.Or(unmatched, err))
		}
	}
	a.Health = facts.Health()
	return a, nil
}

// stands reports whether any of the verdicts is open, and was seen by a site that is not behind.
// Such a verdict is served though nothing watches its place, as after a drain, since it is no all clear.
func (v *View) stands(verdicts []verdict.Verdict) bool {
	behind := v.Answer(v.Now).SitesBehind
	return slices.ContainsFunc(verdicts, func(found verdict.Verdict) bool {
		return found.Open() && (len(behind) == 0 || found.Evidence != nil &&
			slices.ContainsFunc(found.Evidence.Sites, func(site string) bool { return !slices.Contains(behind, site) }))
	})
}

// watched refuses a query of which nothing is watched, and counts the parts that are not.
func (v *View) watched(ctx context.Context, q api.Query, a *api.Answer) (unseen int, err error) {
	if q.Near.IsValid() || q.Far.IsValid() {
		if err := v.FreshFor(ctx, q.Near, q.Far); err != nil {
			return 0, err
		}
	}
	if q.Site != "" {
		var active bool
		if v.node.inspect(func(s *state.State) { active = s.HasSite(q.Site) }); !active {
			return 0, api.Errorf(api.Invalid, "no active site is called %q", q.Site)
		} else if slices.Contains(a.SitesBehind, q.Site) {
			return 0, api.Errorf(api.Stale, "the site %q is behind", q.Site)
		}
	}
	if q.Prefix.IsValid() {
		// All readers share one glance, whatever their prefixes.
		sight, _, err := glance(ctx, v, "sight", func(e engine.Lookup) func() *engine.Sight { return sync.OnceValue(e.Sight()) })
		if err != nil {
			return 0, err
		}
		var seen int
		if seen, unseen = sight().Count(q.Prefix); seen == 0 {
			return 0, api.Errorf(api.Stale, "%v is not watched: nothing in it has answered in the last %v", q.Prefix, api.WatchedFor)
		} else if q.Site == "" {
			unseen += len(a.SitesBehind) + len(a.SitesQuiet)
		}
	}
	if q.ASN != 0 {
		s, _, err := v.survey(ctx)
		if err != nil {
			return 0, err
		}
		seen, unwatched := s.Watching(api.Query{ASN: q.ASN})
		if unseen += unwatched; seen == 0 {
			return 0, api.Errorf(api.Stale, "AS%d is not watched: no probe was seen to cross it in the last %v", q.ASN, api.WatchedFor)
		}
	}
	return unseen, nil
}

// unthrottled sends the reader to another node, since a read of verdicts is either served or refused with 503.
func unthrottled(err error) error {
	if refusal := asRefusal(err); refusal.Code == api.Throttled {
		return api.Errorf(api.NoQuorum, "%s", refusal.Message)
	}
	return err
}
