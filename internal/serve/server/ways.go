package server

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/gaissmai/bart"

	"hopscope/internal/model/api"
)

func getEgresses(r *http.Request, v *View) (any, error) {
	values, err := parameters(r)
	if err != nil {
		return nil, err
	}
	only := values.Get("only")
	values.Del("only")
	q, err := api.ParseFilter(values, "site")
	switch {
	case err != nil:
		return nil, api.Errorf(api.Invalid, "%v", err)
	case q.Site == "" || only != "" && only != "hurt":
		return nil, api.Errorf(api.Invalid, "give a site, and optionally only=hurt")
	}
	ways, err := v.ways(r.Context(), q.Site, only != "")
	if only != "" {
		ways.Prefixes = hurtOnly(ways.Prefixes)
	}
	return ways, err
}

// Ways says how each prefix fares from a site by each egress. The rows are shared.
func (v *View) Ways(site string) (api.SiteWays, error) {
	return v.ways(context.Background(), site, true)
}

// ways may give an older answer to a reader that is only watching, and so has no move to undo.
func (v *View) ways(ctx context.Context, site string, watching bool) (api.SiteWays, error) {
	if err := v.Fresh(); err != nil {
		return api.SiteWays{}, err
	}
	if err := v.knowsSite(site, nil); err != nil {
		return api.SiteWays{}, err
	}
	if !v.hasEgresses() {
		return api.SiteWays{Site: site, AsOf: v.Time, Egresses: []string{}, Faults: []api.Fault{}, Prefixes: []api.PrefixWays{}}, nil
	}
	asked := time.Now()
	ways, err := v.node.glances.ways.read(ctx, v, site, watching)
	ways.AgeS = max(0, v.Now.Add(time.Since(asked)).Sub(ways.AsOf).Seconds())
	return ways, err
}

// hurtOnly keeps the prefixes behind each last router to which traffic meets a fault, or has lately lost more than the usual.
// Those inside them stay too, since a move would carry them.
func hurtOnly(rows []api.PrefixWays) []api.PrefixWays {
	const usualLoss = 0.01
	hurt := map[netip.Addr]bool{}
	suffers := func(row api.PrefixWays) bool {
		t := row.Traffic
		return t.Crosses != nil || row.By[row.InUse].Crosses != nil || t.Lost[0]+t.Lost[1] > usualLoss*(t.Sent[0]+t.Sent[1])
	}
	for _, row := range rows {
		if row.LastRouter.IsValid() && suffers(row) {
			hurt[row.LastRouter] = true
		}
	}
	var outer bart.Lite
	for _, row := range rows {
		if row.Inside > 0 && (hurt[row.LastRouter] || suffers(row)) {
			outer.Insert(row.Prefix)
		}
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row api.PrefixWays) bool {
		return !hurt[row.LastRouter] && !suffers(row) && !outer.LookupPrefix(row.Prefix)
	})
}
