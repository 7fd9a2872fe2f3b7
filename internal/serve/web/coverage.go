package web

import (
	"net/http"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/server"
)

type coverage struct {
	api.Coverage
	// Pager goes through the unanswered prefixes, and BlindPager through the blind spots.
	Pager, BlindPager pager
}

const blindSpotsPerPage = 50

func showCoverage(p *page, r *http.Request, v *server.View) error {
	q, err := paging(r, 200)
	if err != nil {
		return err
	}
	blind, err := pagingBy(r, "blind", blindSpotsPerPage)
	if err != nil {
		return err
	}
	found, err := v.Coverage(r.Context(), q)
	page := api.Page{Total: found.UnansweredCount}
	if next := q.Offset + q.Limit; next < page.Total {
		page.Next = next
	}
	var blindPage api.Page
	found.BlindSpots, blindPage = api.PageOf(found.AllBlindSpots, blind)
	p.Template, p.Data = "coverage", coverage{found, newPager(r, q, page), newPagerBy(r, "blind", blind, blindPage)}
	return err
}
