package web

import (
	"net/http"
	"slices"
	"strings"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/serve/server"
)

const rowsPerPage = 200

type affectedRows struct {
	ID string
	api.AffectedPage
	Pager pager
}

// Steered reports whether any of the rows has an egress to show.
func (a *affectedRows) Steered() bool {
	return slices.ContainsFunc(a.Rows, func(r affected.Advice) bool { return r.Egress != "" || len(r.Alternatives) > 0 })
}

func showAffected(p *page, r *http.Request, v *server.View) error {
	q, err := paging(r, rowsPerPage)
	if err != nil {
		return err
	}
	found, err := findVerdict(v, r.PathValue("id"))
	if err != nil {
		return err
	}
	if guess := api.GuessQuery(p.Search); guess.Addr.IsValid() {
		q.Prefix, err = api.ParsePrefix(guess.Addr.String())
	} else if q.Prefix = guess.Prefix; !q.Prefix.IsValid() {
		q.Site = strings.TrimSpace(p.Search)
	}
	if err != nil {
		return err
	}
	rows, err := v.AffectedBy(r.Context(), &found, q)
	p.Template, p.Title, p.Data = "affected", "What "+found.ID+" hurt", &affectedRows{found.ID, rows, newPager(r, q, rows.Page)}
	return err
}
