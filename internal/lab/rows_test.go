package lab

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestEachTargetAtAnAddressHasItsRow(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "")
	sc.DurationS = 20
	var before, after api.SiteWays
	var outer, elsewhere plan.Target
	_, err := Virtual{Scenario: sc, Inspect: func(now clock.Time, e *engine.Engine) {
		if now.Sub(VirtualStart).Seconds() < 19 || before.Prefixes != nil {
			return
		}
		before = e.Ways("s0", nil)
		inner := plan.Target{Prefix: sc.Prefixes[0].Prefix, Addr: sc.Prefixes[0].Target, Weight: 1}
		outer = plan.Target{Prefix: netip.PrefixFrom(inner.Addr, inner.Prefix.Bits()-1).Masked(), Addr: inner.Addr, Weight: 2}
		elsewhere = plan.Target{Prefix: netip.MustParsePrefix("192.0.2.0/24"), Addr: inner.Addr, Weight: 1}
		e.SetTargets([]plan.Target{outer, inner, elsewhere})
		after = e.Ways("s0", nil)
	}}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for target, inside := range map[plan.Target]int{outer: 1, elsewhere: 0} {
		at := slices.IndexFunc(after.Prefixes, func(row api.PrefixWays) bool { return row.Prefix == target.Prefix })
		if at < 0 {
			t.Fatalf("%v has no row", target.Prefix)
		}
		if row := after.Prefixes[at]; row.Inside != inside || row.InsideShare != float64(inside)/4 || len(row.By) != 2 {
			t.Errorf("got %+v", row)
		}
	}
}

func TestAWaysRoundTripFollowsADelayWithinSeconds(t *testing.T) {
	t.Parallel()
	const addedMs = 100
	sc := twoProviders(t, fmt.Sprintf("{at_s: 40, kind: link_delay, link: s0-b, from: s0, added_ms: %d}", addedMs))
	sc.DurationS = 48
	var ways api.SiteWays
	if _, err := (Virtual{Scenario: sc, Inspect: func(_ clock.Time, e *engine.Engine) { ways = e.Ways("s0", nil) }}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, row := range ways.Prefixes {
		if a, b := row.By["s0-a"].RTTMs, row.By["s0-b"].RTTMs; a == 0 || b < a+0.8*addedMs {
			t.Errorf("%v takes %v ms by a, and %v ms by b", row.Prefix, a, b)
		}
	}
}
