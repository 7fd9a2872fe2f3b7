package web

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

// pastIncident is an incident's last version, and the last that had a place.
type pastIncident struct {
	*verdict.Verdict
	Placed *verdict.Verdict
	Open   bool
	found  bool
}

// showHistory works on stale evidence: the past does not go stale, and the frame says that the present is unknown.
func showHistory(p *page, r *http.Request, v *server.View) (err error) {
	p.Template = "history"
	fits := mentioning(p.Search)
	if q := api.GuessQuery(p.Search); q.ASN != 0 {
		// While inference is out of reach, the networks that verdicts name must do.
		if atlas, err := v.Atlas(r.Context()); err == nil {
			fits = func(found *verdict.Verdict) bool { return atlas.Concerns(found, q.ASN) }
		}
	}
	p.Data, err = list(r, pastIncidents(v.Changes, v.Past, v.Verdicts, fits), 100)
	return err
}

func mentioning(search string) func(*verdict.Verdict) bool {
	search = strings.ToLower(strings.TrimSpace(search))
	q := api.GuessQuery(search)
	return func(v *verdict.Verdict) bool { return search == "" || report.Mentions(v, q) }
}

// pastIncidents returns those of which any version fits, newest first. Changes have no evidence,
// so only the last version of one that is gone or listed shows what it affected.
func pastIncidents(changes, gone, listed []verdict.Verdict, fits func(*verdict.Verdict) bool) (all []*pastIncident) {
	byID, fitting := map[string]*pastIncident{}, map[string]bool{}
	for i := range gone {
		fitting[gone[i].ID] = fitting[gone[i].ID] || fits(&gone[i])
	}
	for open, versions := range [][]verdict.Verdict{changes, listed} {
		for i := range versions {
			v := &versions[i]
			in := byID[v.ID]
			if in == nil {
				in = &pastIncident{Placed: v}
				byID[v.ID], all = in, append(all, in)
			}
			if v.Scope != "" || in.Placed.Scope == "" {
				in.Placed = v
			}
			in.Verdict, in.Open = v, open == 1 && v.State != verdict.Cleared
			in.found = in.found || fitting[v.ID] || fits(v)
		}
	}
	all = slices.DeleteFunc(all, func(in *pastIncident) bool { return !in.found })
	slices.SortStableFunc(all, func(a, b *pastIncident) int { return cmp.Compare(b.Began(), a.Began()) })
	return all
}
