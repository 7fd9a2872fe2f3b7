//go:build long

package scripts

import (
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestOnlyARetirementInTheLogExpiresAVerdictEarly(t *testing.T) {
	t.Parallel()
	const stopped, told, end = 60, 85, 200
	for name, c := range map[string]struct {
		from, retired string
		expires       bool
	}{
		"the sites report again from other addresses": {from: "s0"},
		"another site is retired":                     {from: "s0", retired: "site1"},
		"the site of a way out is retired":            {from: "s0", retired: "site0", expires: true},
		"the site of a way in is retired":             {from: "a", retired: "site0", expires: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(end, between(35, forGood, loss("s0-a", c.from, 0.1)))
			l.upset = func(run *lab.Virtual) { run.Paused = func(s float64) bool { return s > stopped } }
			l.tell = func(s float64, cut *seam.Cut) {
				if s >= told {
					cut.Silent = nil
					cut.Retired = func(site string) bool { return site == c.retired }
				}
			}
			l.run(t, func(t *testing.T, d diary) {
				d.isOpen(t, true, stopped, told+55)
				d.isOpen(t, !c.expires, told+65, end)
				if slices.ContainsFunc(slices.Concat(d...), func(v verdict.Verdict) bool { return v.ReasonCode == verdict.Expired }) != c.expires {
					t.Errorf("it expired: %v", !c.expires)
				}
			})
		})
	}
}

func TestADeadLinksVerdictOutlastsARenameOfEverySite(t *testing.T) {
	t.Parallel()
	const renamed = 60
	for name, share := range map[string]float64{"all flows": 0, "some flows": 0.3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(240, between(35, 190, with(loss("m1-n1", "m1", 1), "flow_share", share)))
			l.upset = func(run *lab.Virtual) {
				run.Restart = func(s float64, _ int, config *agent.Config) bool {
					config.Name, config.Site = "new-"+config.Name, "new-"+config.Site
					return s == renamed
				}
			}
			l.tell = func(s float64, cut *seam.Cut) {
				if s >= renamed {
					cut.Silent, cut.Retired = nil, func(site string) bool { return strings.HasPrefix(site, "site") }
				}
			}
			l.run(t, lasts(55, 190))
		})
	}
}
