//go:build long

package planning

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	routerLimit = 100
	// limitedTTL reaches the limited router from every site, and targetTTL the targets.
	limitedTTL, targetTTL = 2, 5
)

// funnel has every site reach every target through one router that limits its
// replies, and that answers each site from a different address.
func funnel(sites, agents, prefixes int) *scenario.Scenario {
	sc := scenario.New()
	sc.Seed, sc.DurationS = *seed, 60
	addr := func(first byte, i int) netip.Addr {
		return netip.AddrFrom4([4]byte{first, byte(i >> 16), byte(i >> 8), byte(i)})
	}
	attach := func(id, to string) {
		sc.Routers = append(sc.Routers, scenario.NewRouter(id))
		n := 2 * len(sc.Links)
		sc.Links = append(sc.Links, scenario.NewLink(id, to, id, addr(100, 64<<16+n), addr(100, 64<<16+n+1)))
	}
	sc.Routers = []scenario.Router{scenario.NewRouter("limited")}
	sc.Routers[0].ICMPRate = routerLimit
	attach("out", "limited")
	const ways = 4
	for i := range ways {
		attach(fmt.Sprint("stub", i), "out")
	}
	for i := range sites {
		site := scenario.Site{ID: fmt.Sprint("site", i), Router: fmt.Sprint("site", i), Gateway: addr(198, 18<<16+i<<8+254)}
		for j := i; j < agents; j += sites {
			site.Agents = append(site.Agents, addr(198, 18<<16+i<<8+1+j/sites))
		}
		attach(site.ID, "limited")
		sc.Sites = append(sc.Sites, site)
	}
	for i := range prefixes {
		prefix := netip.PrefixFrom(addr(10, i<<4), 28)
		sc.Prefixes = append(sc.Prefixes, scenario.NewPrefix(prefix, fmt.Sprint("stub", i%ways), prefix.Addr().Next()))
	}
	return sc
}

func TestFleetSettlesBelowOneRoutersLimit(t *testing.T) {
	for _, c := range []struct{ sites, agents, prefixes int }{{8, 8, 64}, {12, 48, 600}, {120, 480, 300}, {240, 3000, 1000}} {
		t.Run(fmt.Sprint(c.agents), func(t *testing.T) { checkFunnel(t, funnel(c.sites, c.agents, c.prefixes)) })
	}
}

func checkFunnel(t *testing.T, sc *scenario.Scenario) {
	if err := sc.Validate(); err != nil {
		t.Fatal(err)
	}
	wire := newWire(sc, targetTTL)
	var limits []api.ReplyLimit
	result, err := lab.Virtual{
		Scenario: sc,
		Sent:     wire.count,
		Inspect:  func(_ clock.Time, e *engine.Engine) { limits = e.Limits() },
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var offered []int32
	for second := range int(sc.DurationS) {
		offered = append(offered, wire.byTTL[second][limitedTTL].Load())
	}
	t.Logf("seed %d: offered in each second: %v; %d addresses are limited, the first at %.0f/s", sc.Seed, offered, len(limits), append(limits, api.ReplyLimit{})[0].Rate)
	if most := slices.Max(offered[30:]); most >= routerLimit {
		t.Errorf("after 30 s the router is still offered up to %d/s", most)
	}
	if slices.Max(offered) > 5*routerLimit && !slices.ContainsFunc(limits, func(l api.ReplyLimit) bool { return l.Router }) {
		t.Error("the router is not shown as rate-limited")
	}
	for _, line := range result.History.Lines {
		if slices.ContainsFunc(line.Verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }) {
			t.Errorf(pooled.FalseBlame+": something is blamed at %.0f s: %+v", line.AtS, line.Verdicts)
		}
	}
	wire.checkCaps(t, sc)
}
