//go:build long

package oncall_test

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
)

func TestKnownALinkInTransitPagesAgainAsItLosesItsSite(t *testing.T) {
	t.Parallel()
	sc := threeTransits(129, linkLoss(70, "atl0", "a-lon", 0.2), linkLoss(70, "c-fra~c-x2", "c-fra", 0.2))
	sc.Seed = 66
	var wrong error
	sites := map[string]string{}
	for _, p := range watch(t, sc).pages {
		if site := sites[p.Subject]; site != "" && p.Labelled.Site == "" {
			wrong = fmt.Errorf("%s paged again without the site %s", p.Subject, site)
		}
		sites[p.Subject] = p.Labelled.Site
	}
	knownbug.MayShow(t, `\S+ paged again without the site fra`, wrong)
}
