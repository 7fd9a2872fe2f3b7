package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
	"hopscope/internal/serve/web/draw"
)

const flowsPerPage = 32

type results struct {
	// Asked says how the text was understood. Unknown is set if it was not.
	Asked   string
	Unknown bool
	// Notes say where the answer is about more, or other, than was typed.
	Notes []string
	// Health is worded by Summary.
	Health  api.Health
	Summary string
	// Verdicts touch it, and Nearby ones may.
	Verdicts, Nearby table
	// Ended are the latest that named it and are over.
	Ended table
	// Paths is nil for an AS or a link's subnet, which have only Links.
	Paths *api.Paths
	Graph *draw.Graph
	Route []draw.Stop
	Links []api.MapLink
	Moves []move
	// Ways is set for a site with egresses.
	Ways  *waysOut
	Pager pager
	total api.Page
}

func showLookup(p *page, r *http.Request, v *server.View) error {
	p.Template = "lookup"
	// A site's name may look like an address or a number.
	site := r.FormValue("site")
	if site != "" {
		p.Search = site
	}
	wanted, err := paging(r, flowsPerPage)
	if err != nil {
		return err
	}
	if strings.TrimSpace(p.Search) == "" {
		return v.Fresh()
	}
	q := api.GuessQuery(p.Search)
	agents := v.Roster()
	if known := api.SiteNamed(agents, strings.TrimSpace(p.Search)); site != "" || known != "" {
		q = api.Query{Site: cmp.Or(site, known)}
	} else if id := report.IncidentID.FindString(strings.ToLower(p.Search)); id != "" {
		p.redirect = pageOfID(id, v.LastVersions())
		return nil
	}
	q.Offset, q.Limit = wanted.Offset, wanted.Limit
	// The past can be shown even if the present cannot.
	mentions := incidentsAt(q, v.LastVersions())
	p.Past = lookBack(r, v, api.Period{From: v.Now.Add(-time.Hour), To: v.Now}, hurtFirst(subjectsOf(q), mentions)...)
	data, err := search(r.Context(), v, q)
	if err != nil {
		return err
	}
	data.Ways = waysOutOf(v, q.Site)
	data.Pager, data.Verdicts.Now = newPager(r, q, data.total), p.Now
	data.Ended = endedAmong(mentions, data.Verdicts)
	data.Unknown = !data.Found() && q.Site != "" && site == "" && api.SiteNamed(agents, q.Site) == ""
	if p.Title, p.Data = p.Search, data; data.Unknown {
		p.Past = nil
	}
	return nil
}

// Found reports whether anything matched. What is no longer traced may still have an incident.
func (r results) Found() bool { return r.total.Total+len(r.Verdicts.Rows) > 0 }

// search returns the results of the first reading that has any.
func search(ctx context.Context, v *server.View, q api.Query) (data results, err error) {
	for _, r := range api.Readings(q) {
		if data, err = find(ctx, v, r, q); err != nil || data.Found() {
			data.Asked, data.Notes = report.Asked(r.Query), append(data.Notes, report.Reversed(q, r.Query))
			return data, err
		}
	}
	return results{Asked: report.Asked(q)}, nil
}

func find(ctx context.Context, v *server.View, r api.Reading, typed api.Query) (results, error) {
	all := func(*verdict.Verdict) bool { return true }
	if r.Links {
		links, err := v.Links(ctx, r.Query)
		return results{
			Links: links.Links, total: links.Page, Verdicts: newTable(v.Now, links.Incidents, all), Health: links.Health, Summary: report.LinksHealth(&links),
		}, err
	}
	paths, err := v.Paths(ctx, r.Query)
	if r.Reverses(typed) {
		paths.Health = paths.Health.OtherWay()
	}
	data := results{
		Paths: &paths, total: paths.Page, Moves: moves(paths.Links, v.Now), Verdicts: newTable(v.Now, paths.Incidents, all),
		Health: paths.Health, Summary: report.Health(&paths), Notes: []string{report.SharedGateway(r.Query, &paths)},
	}
	data.Nearby = newTable(v.Now, v.Verdicts, func(other *verdict.Verdict) bool {
		return slices.Contains(paths.RepliesMayCross, other.ID) || slices.Contains(paths.MayCross, other.ID)
	})
	picture := draw.Picture{Hops: paths.Hops}
	picture.Add(paths.Flows)
	for _, v := range data.Verdicts.Rows {
		if v.State == verdict.Named {
			picture.Places = append(picture.Places, v.Place)
		}
	}
	data.Graph, data.Route = picture.Graph(), picture.Route()
	return data, err
}
