package web

import (
	"net/http"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/server"
)

type coverage struct {
	api.Coverage
	Pager pager
}

// Blind counts all the blind spots, of which only the first are listed.
func (c coverage) Blind() int { return c.Slow + c.Unwatched }

func showCoverage(p *page, r *http.Request, v *server.View) error {
	q, err := paging(r, 200)
	if err != nil {
		return err
	}
	found, err := v.Coverage(r.Context(), q)
	page := api.Page{Total: found.UnansweredCount}
	if next := q.Offset + q.Limit; next < page.Total {
		page.Next = next
	}
	p.Template, p.Data = "coverage", coverage{found, newPager(r, q, page)}
	return err
}
