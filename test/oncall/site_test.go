//go:build long

package oncall_test

import "testing"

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
