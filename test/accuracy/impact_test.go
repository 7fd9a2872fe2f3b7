//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// namedAnd wants a named verdict of which something holds, as a cluster would show it.
func namedAnd(holds func(*verdict.Verdict) bool) func([]verdict.Verdict) bool {
	return func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			v.Follow(nil)
			return v.State == verdict.Named && holds(&v)
		})
	}
}

func TestImpactFollowsTrafficOntoANamedLink(t *testing.T) {
	t.Parallel()
	// Only site0 goes by b, until a reroute sends all the others there.
	check(t, ending{
		links: plain + "s0-b a-b b-c0 c0-z b-c1 c1-z", unusual: map[string]object{"a-b": {"cost_ab": 100, "cost_ba": 100}},
		events: []object{{"at_s": 30, "kind": "link_loss", "link": "b-c0", "from": "b", "loss": 0.1}, costed(60, 0, "a-b", 0.5, 0.5)}, from: 110, to: 115,
		want: namedAnd(func(v *verdict.Verdict) bool {
			return v.Site == "" && v.Impact.Sites == 6 && v.Impact.TrafficShare > 0.3
		}),
	}.run(t))
}

func TestADeadUplinkStaysItsSitesAlone(t *testing.T) {
	t.Parallel()
	check(t, ending{
		links: plain, events: []object{bothWays(30, 0, "s0-a", 1)}, from: 55, to: 65,
		want: namedAnd(func(v *verdict.Verdict) bool { return v.Site == "site0" }),
	}.run(t))
}

func TestAFaultOnTheWayOfRepliesIsNotOneSites(t *testing.T) {
	t.Parallel()
	// Only site5's traces cross n1>m1, which a quarter of the replies to all other sites do.
	check(t, ending{
		links:  "s0-a s1-a s2-a s3-a s4-a s5-z " + branches + lastHops,
		events: []object{{"at_s": 30, "kind": "link_loss", "link": "m1-n1", "from": "n1", "loss": 0.1}}, from: 65, to: 70,
		want: namedAnd(func(v *verdict.Verdict) bool {
			return v.Site == "" && v.Impact.Sites > 1 && v.HurtsReplies([]string{"site0"})
		}),
	}.run(t))
}
