package web

import (
	"cmp"
	"net/url"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// maxEnded is how many past incidents a look-up lists. The history has the rest.
const maxEnded = 5

// pageOfID returns where an id leads. People leave off its generation, so v-4 finds v-4.1, or the history's list if several fit.
func pageOfID(id string, lasts map[string]*verdict.Verdict) string {
	var fitting []string
	for known, v := range lasts {
		if report.Mentions(v, api.Query{Site: id}) {
			fitting = append(fitting, known)
		}
	}
	switch {
	case lasts[id] != nil || len(fitting) == 0:
		return "/incidents/" + url.PathEscape(id)
	case len(fitting) == 1:
		return "/incidents/" + url.PathEscape(fitting[0])
	}
	return "/history?q=" + url.QueryEscape(id)
}

// incidentsAt returns the verdicts that name an address, link, prefix or network, newest first. A site's name may be any word of one.
func incidentsAt(q api.Query, lasts map[string]*verdict.Verdict) (found []*verdict.Verdict) {
	for _, v := range lasts {
		if q.Site == "" && report.Mentions(v, q) {
			found = append(found, v)
		}
	}
	slices.SortFunc(found, func(a, b *verdict.Verdict) int {
		return cmp.Or(cmp.Compare(b.Began(), a.Began()), cmp.Compare(a.ID, b.ID))
	})
	return found
}

// hurtFirst puts first the direction of a link that the newest of some verdicts named, so that a chart opens on the harm.
func hurtFirst(subjects []api.Query, newestFirst []*verdict.Verdict) []api.Query {
	for _, v := range newestFirst {
		for _, l := range report.Kept(v).Links {
			at := slices.IndexFunc(subjects, func(q api.Query) bool { return q.Far == l.Far })
			if at >= 0 && l.Far.IsValid() {
				return slices.Concat(subjects[at:at+1], subjects[:at], subjects[at+1:])
			}
		}
	}
	return subjects
}

// endedAmong returns the first few of some verdicts that are over, and that a page does not show already.
func endedAmong(verdicts []*verdict.Verdict, shown table) table {
	ended := table{Now: shown.Now}
	for _, v := range verdicts {
		isShown := slices.ContainsFunc(shown.Rows, func(row *verdict.Verdict) bool { return row.ID == v.ID })
		if !v.Open() && !isShown && len(ended.Rows) < maxEnded {
			ended.Rows = append(ended.Rows, v)
		}
	}
	return ended
}
