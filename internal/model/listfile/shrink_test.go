package listfile

import (
	"slices"
	"testing"

	"hopscope/internal/model/plan"
)

func TestLinesForAllSitesCountBeforeAndAfter(t *testing.T) {
	at := func(site string, lines int) []plan.Target {
		var sites plan.SiteWeights
		if site != "" {
			sites = sites.With(site, 1)
		}
		return slices.Repeat([]plan.Target{{Sites: sites}}, lines)
	}
	shared := slices.Concat(at("", 30), at("ams", 200))
	if site, had, has := GuttedSite(slices.Concat(shared, at("fra", 30)), shared, nil); site != "fra" || had != 60 || has != 30 {
		t.Errorf("%q goes from %d lines to %d", site, had, has)
	}
	if site, _, _ := GuttedSite(at("", 30), at("ams", 30), []string{"ams", "lon"}); site != "lon" {
		t.Errorf("%q loses the lines for all sites", site)
	}
}
