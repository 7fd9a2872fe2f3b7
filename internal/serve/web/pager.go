package web

import (
	"net/http"
	"net/url"
	"strconv"

	"hopscope/internal/model/api"
)

// pager links a page of a long list to its neighbours.
type pager struct {
	Total      int
	Prev, Next string
	// Beyond is set if the list has items, but none so far on.
	Beyond bool
}

// paging reads which page a request wants.
func paging(r *http.Request, size int) (api.Query, error) { return pagingBy(r, "offset", size) }

// pagingBy is paging by another parameter, for a page's second list.
func pagingBy(r *http.Request, parameter string, size int) (api.Query, error) {
	q, err := api.ParseQuery(url.Values{"offset": {r.FormValue(parameter)}})
	if err != nil {
		return q, api.Errorf(api.Invalid, "%v", err)
	}
	q.Limit = size
	return q, nil
}

func newPager(r *http.Request, q api.Query, page api.Page) pager {
	return newPagerBy(r, "offset", q, page)
}

func newPagerBy(r *http.Request, parameter string, q api.Query, page api.Page) pager {
	p := pager{Total: page.Total, Beyond: page.Total > 0 && q.Offset >= page.Total}
	if q.Offset > 0 {
		p.Prev = with(r.URL, parameter, strconv.Itoa(max(min(q.Offset, page.Total)-q.Limit, 0)))
	}
	if page.Next > 0 {
		p.Next = with(r.URL, parameter, strconv.Itoa(page.Next))
	}
	return p
}

// listing is a page of a list that the node holds whole.
type listing[T any] struct {
	Items []T
	Pager pager
}

func list[T any](r *http.Request, all []T, size int) (listing[T], error) {
	q, err := paging(r, size)
	items, page := api.PageOf(all, q)
	return listing[T]{items, newPager(r, q, page)}, err
}
