package server

import (
	"context"
	"net/http"
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// linkFilter selects by either end of a link. An unset end matches any.
type linkFilter struct {
	near, far netip.Addr
}

func parseLinkFilter(r *http.Request) (f linkFilter, err error) {
	for name, end := range map[string]*netip.Addr{"near": &f.near, "far": &f.far} {
		if err := end.UnmarshalText([]byte(r.FormValue(name))); err != nil {
			return f, api.Errorf(api.Invalid, "the %s parameter is not an address: %v", name, err)
		}
		*end = end.Unmap()
	}
	return f, nil
}

// routerOf gives one address for all those that may be one router's.
type routerOf func(netip.Addr) netip.Addr

func itself(addr netip.Addr) netip.Addr { return addr }

func (router routerOf) among(addrs []netip.Addr, addr netip.Addr) bool {
	return addr.IsValid() && slices.ContainsFunc(addrs, func(other netip.Addr) bool { return router(other) == router(addr) })
}

// startsAt reports whether a link is listed under the address, or is numbered from it.
func (router routerOf) startsAt(l verdict.Link, addr netip.Addr) bool {
	if l.Near == addr {
		return true
	}
	mates := verdict.Mates(l.Far)
	// Of the two that it could be, one may be known for the near router's.
	return slices.Contains(mates, addr) && (router(addr) == router(l.Near) || !router.among(mates, l.Near))
}

// keep returns the verdicts that name or suspect the link, or a router at its ends.
func (f linkFilter) keep(verdicts []verdict.Verdict, router routerOf) []verdict.Verdict {
	touches := func(p verdict.Place) bool {
		return router.among(p.Routers, f.near) || router.among(p.Routers, f.far) || slices.ContainsFunc(p.Links, func(l verdict.Link) bool {
			return (!f.far.IsValid() || l.Far == f.far) && (!f.near.IsValid() || router(l.Near) == router(f.near) || router.startsAt(l, f.near))
		})
	}
	return slices.DeleteFunc(append([]verdict.Verdict{}, verdicts...), func(v verdict.Verdict) bool {
		return !touches(v.Place) && !slices.ContainsFunc(v.Candidates, touches)
	})
}

func isOpen(v verdict.Verdict) bool { return v.State != verdict.Cleared }

// freshOn returns those of the verdicts that the filter selects, unless the read is stale. A link
// that is not watched still shows what is open on it, but never an all clear.
func (v *View) freshOn(ctx context.Context, f linkFilter, verdicts []verdict.Verdict) ([]verdict.Verdict, error) {
	if err := v.Fresh(); err != nil || f == (linkFilter{}) {
		return verdicts, err
	}
	router := routerOf(itself)
	hurt := func() bool { return slices.ContainsFunc(f.keep(v.Verdicts, router), isOpen) }
	if len(f.keep(verdicts, itself)) < len(verdicts) {
		switch atlas, err := v.Atlas(ctx); {
		case err == nil:
			router = atlas.Router
		case !hurt():
			return nil, err
		}
	}
	if len(v.Answer(v.Now).SitesBehind) > 0 || !hurt() {
		if err := v.FreshFor(ctx, f.near, f.far); err != nil {
			return nil, err
		}
	}
	return f.keep(verdicts, router), nil
}
