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
			if v.Follow(&Verdict{State: Named, Site: c.before}); v.Site != c.want {
				t.Errorf("%s has the site %q, want %q", name, v.Site, c.want)
			}
		}
	}
}
