//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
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

func TestImpactFollowsANewWeightOfANamedHost(t *testing.T) {
	t.Parallel()
	dead := object{"kind": "target_loss", "prefix": "10.1.3.0/24", "loss": 1, "at_s": 60}
	sc := ending{links: plain, events: []object{dead}, to: 150}.scenario(t)
	// The other 39 prefixes weigh 1 each.
	weights, shares := map[float64]float64{0.25: 0.01, 110: 13}, map[float64]float64{}
	run := lab.Virtual{Scenario: sc, Cores: 1, Inspect: func(now clock.Time, e *engine.Engine) {
		if weight, due := weights[now.Sub(lab.VirtualStart).Seconds()]; due {
			var targets []plan.Target
			for _, p := range sc.Prefixes {
				targets = append(targets, plan.Target{Prefix: p.Prefix, Addr: p.Target, Weight: 1})
			}
			targets[3].Weight = weight
			e.SetTargets(targets)
		}
	}, Answered: func(a verdict.Answer) {
		for _, v := range a.Verdicts {
			if v.State == verdict.Named && v.Scope == verdict.ScopeDestination && v.Impact.Prefixes == 1 {
				shares[a.Watermark.Sub(lab.VirtualStart).Seconds()] = v.Impact.TrafficShare
			}
		}
	}}
	_, err := run.Run(t.Context())
	if check(t, err); shares[110] == 0 || shares[110] > 0.001 || shares[150] < 0.2 || shares[150] > 0.3 {
		t.Errorf("its share goes from %.5f to %.5f, and should go from 0.00026 to 0.25", shares[110], shares[150])
	}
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
