package web

import (
	"cmp"
	"maps"
	"net/http"
	"net/netip"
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
	Listed bool
	found  bool
}

type history struct {
	listing[*pastIncident]
	// Unsure are other incidents that may have hurt the prefix. Truncated is set once old ones have been dropped.
	Unsure    []string
	Truncated bool
}

// showHistory works on stale evidence: the past does not go stale, and the frame says that the present is unknown.
func showHistory(p *page, r *http.Request, v *server.View) (err error) {
	q, words, lasts := api.GuessQuery(p.Search), mentioning(p.Search), v.LastVersions()
	// While inference is out of reach, the addresses and networks that verdicts list must do.
	m, _ := v.Matcher(r.Context(), q)
	prefix := q.Prefix
	if q.Addr.IsValid() {
		prefix = netip.PrefixFrom(q.Addr, q.Addr.BitLen())
	}
	hurt := map[string]bool{}
	for id, last := range lasts {
		switch record := v.Affected[id]; {
		case prefix.IsValid():
			hurt[id] = m.Hurts(last, "", prefix)
		case q.ASN != 0:
			hurt[id] = m.At(last, q)
		case q.Site != "" && record != nil:
			hurt[id] = slices.ContainsFunc(record.Hurt().Sites, func(site string) bool { return strings.EqualFold(site, q.Site) })
		}
	}
	found := pastIncidents(v.Changes, v.Past, v.Verdicts, func(version *verdict.Verdict) bool {
		return hurt[version.ID] || words(version) || cmp.Or(q.Addr, q.Near).IsValid() && m.At(version, q)
	})
	data := history{Truncated: v.HistoryIsCut()}
	for _, in := range found {
		// Its figures go on changing after its last change.
		if last := lasts[in.ID]; last.Standing() == in.Standing() {
			in.Verdict = last
		}
		delete(lasts, in.ID)
	}
	for _, last := range slices.SortedFunc(maps.Values(lasts), func(a, b *verdict.Verdict) int { return cmp.Compare(b.Began(), a.Began()) }) {
		if prefix.IsValid() && m.MayHurt(last, nil) {
			data.Unsure = append(data.Unsure, last.ID)
		}
	}
	data.listing, err = list(r, found, 100)
	p.Template, p.Data = "history", data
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
			in.Verdict, in.Listed = v, open == 1 && v.Open()
			in.found = in.found || fitting[v.ID] || fits(v)
		}
	}
	all = slices.DeleteFunc(all, func(in *pastIncident) bool { return !in.found })
	slices.SortStableFunc(all, func(a, b *pastIncident) int { return cmp.Compare(b.Began(), a.Began()) })
	return all
}
