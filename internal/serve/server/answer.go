package server

import (
	"cmp"
	"context"
	"slices"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Network returns the current verdicts, with their evidence, and the health of the whole network. It does not check that they may be served.
func (v *View) Network() api.Answer {
	a := api.Answer{Answer: v.Answer(v.Now), SitesBlind: v.Blind, SitesCrowded: v.Crowded}
	a.SitesQuiet = v.sitesQuiet(a.SitesBehind)
	facts := api.Facts{Now: v.Now, Watermark: v.Time, Heard: a.EvidenceThrough, Unseen: len(a.SitesBehind) + len(a.SitesQuiet) + len(a.SitesCrowded)}
	for i := range a.Verdicts {
		if !api.IsHost(&a.Verdicts[i]) {
			facts.Verdicts = append(facts.Verdicts, a.Verdicts[i])
		} else if a.Verdicts[i].Open() {
			// A failed host is no fault of the network, but it vouches for nothing on the way to it.
			facts.Unseen++
		}
	}
	if a.Health = facts.Health(); v.Fresh() != nil {
		a.Health = api.Unknown
	}
	return a
}

func (v *View) sitesQuiet(behind []string) (quiet []string) {
	for _, site := range v.Lagging {
		if v.Now.Sub(site.Newest) > api.SilentAfter && !slices.Contains(behind, site.Site) {
			quiet = append(quiet, site.Site)
		}
	}
	return quiet
}

// sitesUnseen lists those that vouch for nothing, as they are silent or blind.
func (v *View) sitesUnseen() []string {
	behind := v.Answer(v.Now).SitesBehind
	return slices.Concat(behind, v.sitesQuiet(behind))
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
	found, err := v.assessUnlessFaulty(ctx, subjectOf(q))
	if err == nil && !v.stands(found.Incidents) {
		err = v.watched(ctx, q, found.exposure)
	}
	a.Verdicts, a.MayCross, a.Health = found.Incidents, found.mayCross(), found.Health
	return a, err
}

// subjectOf takes a site or a prefix for its traffic, and a link or an AS for the place alone.
func subjectOf(q api.Query) api.Subject {
	return api.Subject{Query: q, Traffic: q.Site != "" || q.Prefix.IsValid()}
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

// watched refuses a query if nothing watches its site, its link, its prefix or its AS. If each is watched but not all together, it is only unknown.
func (v *View) watched(ctx context.Context, q api.Query, whole *api.Exposure) error {
	if q.Site != "" {
		var active bool
		if v.node.inspect(func(s *state.State) { active = s.HasSite(q.Site) }); !active {
			return api.Errorf(api.Invalid, "no active site is called %q", q.Site)
		} else if v.allBehind(sitesOf(q)) {
			return api.Errorf(api.Stale, "the site %q is behind", q.Site)
		}
	}
	if v.unwatched(subjectOf(q), whole) == nil {
		return nil
	}
	for _, part := range []api.Query{{Near: q.Near, Far: q.Far}, {Prefix: q.Prefix}, {ASN: q.ASN}} {
		if part == (api.Query{}) {
			continue
		}
		a, err := v.assess(ctx, subjectOf(part))
		if err = cmp.Or(err, v.unwatched(subjectOf(part), a.exposure)); err != nil {
			return err
		}
	}
	return nil
}
