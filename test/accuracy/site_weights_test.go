//go:build long

package accuracy

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

// site0 sends 700 of 1,000 units: 500 to the prefixes behind e0, and 200 to those behind e1. site1 sends 100 to each, and the rest is spread over all sites.
func TestImpactIsTheTrafficThatEachSiteSends(t *testing.T) {
	t.Parallel()
	expectSiteImpacts(t, "site0", map[string]float64{"z-e0": 0.6, "s0-a": 0.7 + 0.1/6, "s2-a": 0.1 / 6})
}

func TestTrafficAtAMisspeltSiteStillCounts(t *testing.T) {
	t.Parallel()
	expectSiteImpacts(t, "Site 0", map[string]float64{"z-e0": 0.6, "s1-a": 0.2 + 0.8/6})
}

// expectSiteImpacts takes the list's spelling of site0, and the share of traffic of a fault on each link.
func expectSiteImpacts(t *testing.T, site0 string, shares map[string]float64) {
	for link, want := range shares {
		for _, host := range []int{0, 1} {
			t.Run(fmt.Sprint(link, " at host ", host), func(t *testing.T) {
				t.Parallel()
				targets, err := listfile.Targets("targets", strings.NewReader(strings.ReplaceAll(weightsAtSites(host), "site0", site0)))
				check(t, err)
				var share float64
				run := lab.Virtual{Scenario: ending{links: plain, events: []object{lossy(40, 0, link, 0.2, 0)}, to: 70}.scenario(t), Cores: 1}
				run.Inspect = func(_ clock.Time, e *engine.Engine) {
					if targets != nil {
						e.SetTargets(targets)
						targets = nil
					}
				}
				run.Answered = func(a verdict.Answer) {
					share = 0
					for _, v := range a.Verdicts {
						share = max(share, v.Impact.TrafficShare)
					}
				}
				_, err = run.Run(t.Context())
				if check(t, err); math.Abs(share-want) > want/10 {
					t.Errorf("the impact is %.3f, and should be %.3f", share, want)
				}
			})
		}
	}
}

func weightsAtSites(host int) string {
	text := "prefix,site,weight\n"
	for i := range 40 {
		for _, row := range [][]string{{"site0,50", "site1,10"}, {"site0,20", "site1,10"}, {",5"}, {",5"}}[i/10] {
			text += fmt.Sprintf("10.1.%d.%d/24,%s\n", i, host, row)
		}
	}
	return text
}
