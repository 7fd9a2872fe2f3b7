package verdict

import (
	"net/netip"
	"testing"
)

func TestOnlyAPlaceAtItsFirstRouterIsOneSites(t *testing.T) {
	hop := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, n}) }
	for name, c := range map[string]struct {
		place        Place
		before, want string
	}{
		"an uplink":               {Place{Links: []Link{{Near: hop(1), Far: hop(2)}}}, "", "fra"},
		"the first router":        {Place{Routers: []netip.Addr{hop(1)}}, "", "fra"},
		"no place":                {Place{}, "", "fra"},
		"a link in transit":       {Place{Links: []Link{{Near: hop(2), Far: hop(3)}}}, "", ""},
		"a router in transit":     {Place{Routers: []netip.Addr{hop(2)}}, "", ""},
		"a claim that had a site": {Place{Links: []Link{{Near: hop(2), Far: hop(3)}}}, "fra", "fra"},
	} {
		for _, counted := range []string{"", "fra"} {
			flows := []FlowEvidence{{Site: "fra", Crosses: true, Path: Hops{{}, hop(1), hop(2), hop(3)}}}
			v := Verdict{State: Named, Place: c.place, Evidence: &Evidence{Site: counted, Sites: []string{"fra"}, Flows: flows}}
			if v.Follow(&Verdict{State: Named, Severity: Critical, Site: c.before}); v.Site != c.want {
				t.Errorf("%s has the site %q, want %q", name, v.Site, c.want)
			}
		}
	}
}

func TestUnnamedHarmInTransitLosesItsSiteOnlyAsItsAlertChangesAnyway(t *testing.T) {
	hop := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, n}) }
	uplink, transit := Place{Links: []Link{{Near: hop(1), Far: hop(2)}}}, Place{Links: []Link{{Near: hop(2), Far: hop(3)}}}
	quiet, paging := Verdict{State: Undetermined, Severity: Info, Site: "fra"}, Verdict{State: Undetermined, Severity: Critical, Site: "fra"}
	held, bare := quiet, paging
	held.Maintenance, bare.Site = "m", ""
	suspects := func(places ...Place) Verdict { return Verdict{State: Undetermined, Candidates: places} }
	for name, c := range map[string]struct {
		old, next Verdict
		want      string
	}{
		"named before it pages":      {quiet, Verdict{State: Named, Place: transit}, ""},
		"named as an uplink":         {quiet, Verdict{State: Named, Place: uplink}, "fra"},
		"paged, and gets a network":  {paging, Verdict{State: Named, Place: transit, ASNs: []uint32{64500}}, ""},
		"paged, and gets no network": {paging, Verdict{State: Named, Place: transit}, "fra"},
		"pages with no name":         {quiet, suspects(transit), ""},
		"has paged without the site": {bare, suspects(transit), ""},
		"has paged with the site":    {paging, suspects(transit), "fra"},
		"may be the uplink":          {quiet, suspects(transit, uplink), "fra"},
		"may be a way back":          {quiet, suspects(transit, Place{Scope: ScopeReturnPath}), "fra"},
		"held by a window":           {held, suspects(transit), "fra"},
	} {
		v := c.next
		c.old.Shown, v.Watermark, v.Loss, v.Impact = at(1), at(100), 0.2, &Impact{TrafficShare: 0.5, Sites: 1, Prefixes: 8}
		v.Evidence = &Evidence{Sites: []string{"fra"}, Flows: []FlowEvidence{{Site: "fra", Crosses: true, Path: Hops{hop(1), hop(2), hop(3)}}}}
		if v.Follow(&c.old); v.Site != c.want {
			t.Errorf("%s: the site is %q, want %q", name, v.Site, c.want)
		}
	}
}
