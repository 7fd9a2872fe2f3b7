package archive

import (
	"cmp"
	"context"
	"slices"

	"go4.org/netipx"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

// RouteChanges returns a page of those that fit the query's site, prefix and network.
func (a *Archive) RouteChanges(ctx context.Context, q api.Query, during api.Period) (*api.RouteChanges, error) {
	span := series.Key(series.Route).Under()
	if q.Prefix.IsValid() {
		span = series.Route.Within(q.Prefix.Addr(), netipx.PrefixLastIP(q.Prefix))
	}
	var found []series.RouteChange
	take := func(row series.Row) {
		c := row.Key.RouteChange()
		crosses := q.ASN == 0 || slices.Contains(c.Before, q.ASN) || slices.Contains(c.After, q.ASN)
		if !row.Withdrawn() && c.Time >= during.From && c.Time < during.To && crosses && cmp.Or(q.Site, c.Site) == c.Site {
			found = append(found, c)
		}
	}
	err := a.readPeriod(ctx, during, func(t tx) error {
		var periods []period
		for p := range t.each(routes, during.From, during.To) {
			periods = append(periods, p)
		}
		for i, read := len(periods)-1, 0; i >= 0 && len(found) <= q.Offset+q.Limit; i-- {
			if read > mostRows/2 {
				return api.Errorf(api.TooLarge, "that searches over %d route changes; give a prefix, or ask for less time", mostRows/2)
			}
			rows, err := t.scan(periods[i], span, take)
			if read += rows; err != nil {
				return err
			}
		}
		return nil
	})
	slices.SortStableFunc(found, func(a, b series.RouteChange) int { return cmp.Compare(b.Time, a.Time) })
	changes, page := api.PageOf(found, q)
	return &api.RouteChanges{Changes: changes, Next: page.Next}, err
}
