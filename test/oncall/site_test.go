//go:build long

package oncall_test

import (
	"testing"

	"hopscope/internal/model/verdict"
)

// One site's probes cross each link. A page whose site is taken back would be a second page.
func TestAnUplinkPagesWithItsSiteAndALinkInTransitWithout(t *testing.T) {
	t.Parallel()
	for link, c := range map[string]struct{ from, site string }{"a-ams~k-ams": {"k-ams", "ams"}, "c-fra~c-x2": {"c-fra", ""}} {
		d := watch(t, threeTransits(100, linkLoss(60, link, c.from, 0.2)))
		if len(d.pages) != 1 || d.pages[0].Labelled.Site != c.site {
			t.Errorf("%s: want one page with the site %q", link, c.site)
		}
	}
}

// Its harm is seen before it is named, from one site. Other sites' replies show later.
func TestALinkInTransitThatIsNamedLatePagesOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{66, 121, 137} {
		sc := threeTransits(129, linkLoss(70, "atl0", "a-lon", 0.2), linkLoss(70, "c-fra~c-x2", "c-fra", 0.2))
		sc.Seed = seed
		for _, p := range watch(t, sc).pages {
			if p.Labelled.State == verdict.Named && p.Labelled.Site != "" {
				t.Errorf("seed %d: %s paged with the site %s", seed, p.Subject, p.Labelled.Site)
			}
		}
	}
}
