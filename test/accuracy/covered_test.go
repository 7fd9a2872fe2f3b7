//go:build long

package accuracy

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// A first fault lasts all day, and an outage on its flows comes and goes.
func TestAnOutageSparesTheVerdictThatItCovers(t *testing.T) {
	t.Parallel()
	host := object{"at_s": 40, "kind": "target_loss", "prefix": "10.1.3.0/24", "loss": 0.3}
	before := []object{lossy(40, 0, "m1-n1", 0.1, 0), bothWays(80, 130, "a-m1", 1)}
	pastLossy := netip.MustParseAddr("100.64.10.1")
	keepsItsID := func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			holds := slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Far == pastLossy })
			return v.ID == "v-1" && v.Open() && (holds || v.State != verdict.Named)
		})
	}
	noWayBack := func(vs []verdict.Verdict) bool {
		return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named && v.Scope == verdict.ScopeReturnPath })
	}
	for name, c := range map[string]struct {
		ending
		judge func(testing.TB, error)
	}{
		"it is named again":          {ending{events: []object{host, bothWays(80, 110, "z-e0", 1)}, from: 199, to: 200, want: someNamed}, mustEndWell},
		"it keeps its id":            {ending{events: before, from: 60, to: 100, want: keepsItsID}, mustEndWell},
		"the outage's echo is named": {ending{events: before, from: 60, to: 130, want: noWayBack}, mustEndWell},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.links = plain
			c.judge(t, c.run(t))
		})
	}
}
