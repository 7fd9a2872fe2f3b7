package server

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"slices"

	"hopscope/internal/engine"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// verdictFilters are the parameters that select verdicts.
var verdictFilters = []string{"near", "far", "site", "prefix", "asn"}

// parameters refuses a query string that cannot be read whole, of which URL.Query would drop a part.
func parameters(r *http.Request) (url.Values, error) {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "the parameters cannot be read: %v", err)
	}
	return values, nil
}

// parseFilter reads the request's parameters, which must all be among those allowed.
func parseFilter(r *http.Request, allowed ...string) (api.Query, error) {
	values, err := parameters(r)
	if err != nil {
		return api.Query{}, err
	}
	q, err := api.ParseFilter(values, allowed...)
	if err != nil {
		return q, api.Errorf(api.Invalid, "%v", err)
	}
	return q, nil
}

// routerOf gives one address for all those that may be one router's.
type routerOf func(netip.Addr) netip.Addr

func itself(addr netip.Addr) netip.Addr { return addr }

func (router routerOf) among(addrs []netip.Addr, addr netip.Addr) bool {
	return addr.IsValid() && slices.ContainsFunc(addrs, func(other netip.Addr) bool { return router(other) == router(addr) })
}

// joins reports whether a link is the one between two addresses, in either direction. An unset end matches any.
// Far picks among parallel links, and near may be any address of its router.
func (router routerOf) joins(l verdict.Link, near, far netip.Addr) bool {
	switch {
	case !near.IsValid():
		return l.Far == far || l.NumberedFrom(far, router)
	case !far.IsValid():
		return l.Far == near || l.StartsAt(near, router)
	}
	return l.Far == far && l.StartsAt(near, router) || l.Far == near && l.StartsAt(far, router) || router.reverses(l, near, far)
}

// reverses reports whether a step from near to far may be the link's other direction. Across an exchange its ends share no /31,
// so any step between its two routers is, unless a subnet shows that to be a parallel link.
func (router routerOf) reverses(l verdict.Link, near, far netip.Addr) bool {
	parallel := router.among(verdict.Mates(l.Far), l.Near) || router.among(verdict.Mates(far), l.Far)
	return router(l.Far) == router(near) && (l.NumberedFrom(far, router) || router(l.Near) == router(far) && !parallel)
}

// anyPlace reports whether a place that the verdict names, suspects or last named fits.
func anyPlace(v *verdict.Verdict, fits func(*verdict.Place) bool) bool {
	return fits(&v.Place) || v.LastNamed != nil && fits(&v.LastNamed.Place) ||
		slices.ContainsFunc(v.Candidates, func(p verdict.Place) bool { return fits(&p) })
}

// onLink reports whether the verdict is on the link, or on a router at its ends.
func (router routerOf) onLink(v *verdict.Verdict, near, far netip.Addr) bool {
	return anyPlace(v, func(p *verdict.Place) bool {
		return router.among(p.Routers, near) || router.among(p.Routers, far) ||
			slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return router.joins(l, near, far) })
	})
}

// atAddr reports whether the verdict is on the address's router, or on a link that is listed under the address or numbered from it.
func (router routerOf) atAddr(v *verdict.Verdict, addr netip.Addr) bool {
	return anyPlace(v, func(p *verdict.Place) bool {
		return router.among(p.Routers, addr) ||
			slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Near == addr || l.Far == addr || l.NumberedFrom(addr, router) })
	})
}

// Matcher says which verdicts, open or past, a query is about.
type Matcher struct {
	view *View
	// atlas is nil if it was not needed, or is out of reach.
	atlas *engine.Atlas
}

// Matcher returns one for the query. With an error it still works, but knows only the addresses and networks that verdicts list.
func (v *View) Matcher(ctx context.Context, q api.Query) (m Matcher, err error) {
	if m.view = v; q.ASN != 0 || q.Addr.IsValid() || q.Near.IsValid() || q.Far.IsValid() {
		m.atlas, err = v.Atlas(ctx)
	}
	return m, err
}

func (m Matcher) router() routerOf {
	if m.atlas == nil {
		return itself
	}
	return m.atlas.Router
}

// At reports whether the verdict lies at the query's addresses and in its network.
func (m Matcher) At(v *verdict.Verdict, q api.Query) bool {
	switch {
	case (q.Near.IsValid() || q.Far.IsValid()) && !m.router().onLink(v, q.Near, q.Far), q.Addr.IsValid() && !m.router().atAddr(v, q.Addr):
		return false
	case q.ASN == 0, slices.Contains(v.ASNs, q.ASN), v.LastNamed != nil && slices.Contains(v.LastNamed.ASNs, q.ASN):
		return true
	}
	return m.atlas != nil && (m.atlas.Concerns(v, q.ASN) || m.view.networksHurt(m.atlas, v.ID)(q.ASN))
}

// inSubnet reports whether the verdict is on a router or link that has an address in the subnet. Any is in one that is unset.
func (m Matcher) inSubnet(v *verdict.Verdict, subnet netip.Prefix) bool {
	return !subnet.IsValid() || anyPlace(v, func(p *verdict.Place) bool {
		return slices.ContainsFunc(p.Routers, func(addr netip.Addr) bool {
			return subnet.Contains(addr) || m.atlas != nil && m.atlas.HasAddrIn(addr, subnet)
		}) || slices.ContainsFunc(p.Links, func(l verdict.Link) bool {
			return subnet.Contains(l.Near) || subnet.Contains(l.Far) || subnet.Contains(verdict.Mates(l.Far)[0])
		})
	})
}

// Hurts reports whether the verdict is known to have hurt the site's traffic to the prefix. Either may be unset, for any.
func (m Matcher) Hurts(v *verdict.Verdict, site string, prefix netip.Prefix) bool {
	return site == "" && !prefix.IsValid() || affected.Concerns(v, m.view.Affected[v.ID], site, prefix)
}

// reaches is Hurts, with the traffic that the map puts across a suspect.
func (m Matcher) reaches(v *verdict.Verdict, site string, prefix netip.Prefix) bool {
	return m.Hurts(v, site, prefix) || m.view.Affected[v.ID].Exposes(site, prefix)
}

// MayHurt reports whether the verdict may have hurt more of some sites' traffic than is known. No sites stands for all.
func (m Matcher) MayHurt(v *verdict.Verdict, sites []string) bool {
	record, e := m.view.Affected[v.ID], v.Evidence
	switch {
	case affected.AtHosts(v) && !affected.Untraceable(v):
		return false
	case !record.Covers(v) && v.Open(), record == nil:
		return true
	case !affected.Untraceable(v):
		// What a late survey has missed, or replies that cross, may be any site's.
		_, ended := m.view.Arrears.Ends[v.ID]
		return !record.Whole() || ended && !m.view.isFinal(v.ID, sites)
	}
	return len(sites) == 0 || e == nil || v.HurtsReplies(sites) ||
		slices.ContainsFunc(sites, func(site string) bool { return slices.Contains(e.Sites, site) || slices.Contains(record.Sites, site) })
}

// failsIn reports whether the verdict is on a host in the prefix. One that fails for some sites may fail for all.
func (m Matcher) failsIn(v *verdict.Verdict, prefix netip.Prefix) bool {
	return prefix.IsValid() && affected.AtHosts(v) && m.Hurts(v, "", prefix)
}

// mayHaveMet reports whether a past verdict that the query does not select cannot be ruled out either.
// No record says which networks the hurt traffic crossed, so an AS beside a site or a prefix rules out nothing.
func (m Matcher) mayHaveMet(v *verdict.Verdict, q api.Query) bool {
	if q.Site == "" && !q.Prefix.IsValid() {
		return false
	}
	return m.reaches(v, q.Site, q.Prefix) || m.failsIn(v, q.Prefix) || m.MayHurt(v, sitesOf(q))
}

// mayHurtNow leaves out a verdict that no probe shows to go on: harm beyond what it is known for would get a verdict of its own.
func (m Matcher) mayHurtNow(v *verdict.Verdict, sites []string) bool {
	return v.Open() && !v.OutOfSight() && m.MayHurt(v, sites)
}

// sitesOf returns the query's site as a list.
func sitesOf(q api.Query) []string {
	if q.Site == "" {
		return nil
	}
	return []string{q.Site}
}

func isOpen(v verdict.Verdict) bool { return v.Open() }
