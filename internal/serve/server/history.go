package server

import (
	"net/http"
	"net/netip"
	"slices"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func (n *Node) getHistory(r *http.Request, v *View) (any, error) {
	q, err := parseFilter(r, append([]string{"id", "after"}, verdictFilters...)...)
	if err != nil {
		return nil, err
	}
	var after clock.Time
	if text := r.FormValue("after"); text != "" && after.UnmarshalText([]byte(text)) != nil {
		return nil, api.Errorf(api.Invalid, "the after parameter must be an RFC 3339 time")
	}
	// An empty history of a link that nothing watches would read as an all clear.
	if _, err := v.Filtered(r.Context(), api.Query{Near: q.Near, Far: q.Far}); err != nil {
		return nil, err
	}
	m, err := v.Matcher(r.Context(), q)
	if err != nil && len(v.Changes) > 0 && !slices.ContainsFunc(v.Verdicts, func(found verdict.Verdict) bool { return found.Open() && m.At(&found, q) }) {
		return nil, err
	}
	history := api.History{Watermark: v.Time, Changes: []verdict.Verdict{}, Truncated: v.HistoryIsCut()}
	id, lasts, hurts := r.FormValue("id"), v.LastVersions(), map[string]bool{}
	for i := range v.Changes {
		change := &v.Changes[i]
		if change.Watermark <= after || id != "" && change.ID != id || !m.At(change, api.Query{Near: q.Near, Far: q.Far}) {
			continue
		}
		// What it hurt belongs to the incident, and not to one version.
		if _, known := hurts[change.ID]; !known {
			last := lasts[change.ID]
			inNetwork := m.At(last, api.Query{ASN: q.ASN}) || m.At(change, api.Query{ASN: q.ASN})
			if hurts[change.ID] = inNetwork && m.Hurts(last, q.Site, q.Prefix); !hurts[change.ID] && m.mayHaveMet(last, q) {
				history.MayCross = append(history.MayCross, change.ID)
			}
		}
		if hurts[change.ID] || q.ASN != 0 && slices.Contains(change.ASNs, q.ASN) && m.Hurts(lasts[change.ID], q.Site, q.Prefix) {
			history.Changes = append(history.Changes, *change)
		}
	}
	return history, v.knowsSite(q.Site, lasts)
}

// knowsSite refuses a site that is not active, and that no incident has hurt. Its empty history would read as an all clear.
func (v *View) knowsSite(site string, lasts map[string]*verdict.Verdict) error {
	known := site == ""
	v.node.inspect(func(s *state.State) { known = known || s.HasSite(site) })
	for _, last := range lasts {
		known = known || Matcher{view: v}.Hurts(last, site, netip.Prefix{})
	}
	if !known {
		return api.Errorf(api.Invalid, "no site is called %q, now or in any incident", site)
	}
	return nil
}

// LastVersions returns the last version of each incident in the history, with its evidence if that is still kept.
func (v *View) LastVersions() map[string]*verdict.Verdict {
	lasts := map[string]*verdict.Verdict{}
	for _, versions := range [][]verdict.Verdict{v.Changes, v.Past, v.Verdicts} {
		for i := range versions {
			lasts[versions[i].ID] = &versions[i]
		}
	}
	return lasts
}
