//go:build long

package linuxrouters

import (
	"net/http"
	"slices"
	"testing"

	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

const threeSites = `
name: three-sites
duration_s: 200
routers: [{id: s1}, {id: s2}, {id: s3}, {id: m}, {id: d}]
links:
- {id: s1-m, a: s1, b: m, a_addr: 100.64.1.0, b_addr: 100.64.1.1}
- {id: s2-m, a: s2, b: m, a_addr: 100.64.2.0, b_addr: 100.64.2.1}
- {id: s3-m, a: s3, b: m, a_addr: 100.64.3.0, b_addr: 100.64.3.1}
- {id: m-d, a: m, b: d, a_addr: 100.64.4.0, b_addr: 100.64.4.1}
sites:
- {id: s1, router: s1, gateway: 198.18.1.254, agents: [198.18.1.1]}
- {id: s2, router: s2, gateway: 198.18.2.254, agents: [198.18.2.1]}
- {id: s3, router: s3, gateway: 198.18.3.254, agents: [198.18.3.1]}
prefixes:
- {prefix: 198.19.1.0/24, router: d, target: 198.19.1.1}
- {prefix: 198.19.2.0/24, router: d, target: 198.19.2.1}
- {prefix: 198.19.3.0/24, router: d, target: 198.19.3.1}
- {prefix: 198.19.4.0/24, router: d, target: 198.19.4.1}
`

// The agent still reaches the cluster.
func TestASiteWhoseGatewayDiesDoesNotLookWell(t *testing.T) {
	t.Parallel()
	const diesAtS, shownInS = 40, 100
	for name, script := range map[string]string{
		"it drops everything": `nft 'add table inet f; add chain inet f c { type filter hook prerouting priority 0; policy drop; }'`,
		"its port goes down":  "ip link set agent0 down",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, netns.Options{}, must(scenario.Parse("three-sites.yaml", []byte(threeSites))))
			read := func(atS float64) (a verdict.Answer) {
				r.watchUntil(atS)
				must(0, r.watcher.Client.Do(t.Context(), http.MethodGet, api.PathVerdicts, nil, &a))
				return a
			}
			if a := read(diesAtS); len(a.SitesBehind) > 0 {
				t.Fatalf("in the calm: %+v", a)
			}
			must(r.Router("s1").Output(t.Context(), script, "sh", "-e"))
			for s := 1.0; s <= shownInS; s++ {
				a := read(diesAtS + s)
				if slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }) {
					t.Fatalf("something else is blamed: %+v", a.Verdicts)
				}
				if slices.Equal(a.SitesBehind, []string{"s1"}) ||
					slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Undetermined && v.Site == "s1" }) {
					t.Logf("after %v s: %+v", s, a)
					return
				}
			}
			t.Errorf("nothing shows it after %d s", shownInS)
		})
	}
}
