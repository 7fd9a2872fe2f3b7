//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

func bothWays(at, until float64, link string, loss float64) object {
	return object{"at_s": at, "until_s": until, "kind": "link_loss", "link": link, "loss": loss}
}

func TestAVerdictShowsTheLossThatIsLeft(t *testing.T) {
	t.Parallel()
	events := []object{bothWays(50, 0, "m1-n1", 0.1), bothWays(110, 190, "a-m1", 1)}
	check(t, ending{links: plain, events: events, from: 250, to: 260, want: func(vs []verdict.Verdict) bool {
		return someOpen(vs) && !slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.Open() && v.Loss > 0.9 })
	}}.run(t))
}

func TestOneFaultNeitherHidesNorEndsAnother(t *testing.T) {
	t.Parallel()
	host := func(loss, until float64) object {
		return object{"at_s": 50, "until_s": until, "kind": "target_loss", "prefix": "10.1.3.0/24", "loss": loss}
	}
	dark := func(at, until float64) object {
		return object{"at_s": at, "until_s": until, "kind": "agent_loss", "agent": "198.18.0.1", "loss": 1}
	}
	hurts := func(share, loss float64) func([]verdict.Verdict) bool {
		return func(vs []verdict.Verdict) bool {
			return slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
				return v.Open() && v.Impact.TrafficShare >= share && v.Loss >= loss
			})
		}
	}
	blackout := object{"at_s": 110, "kind": "router_loss", "router": "z", "loss": 1}
	for name, e := range map[string]ending{
		"a blackout after a lossy host":        {events: []object{host(0.3, 0), blackout}, from: 135, to: 150, want: hurts(0.9, 0.9)},
		"an outage before a lossy host":        {events: []object{host(0.3, 0), bothWays(110, 0, "z-e0", 1)}, from: 135, to: 150, want: hurts(0.2, 0.9)},
		"a lossy host outlasts an outage":      {events: []object{host(0.3, 260), bothWays(110, 170, "z-e0", 1)}, from: 70, to: 260, want: someOpen, repaired: true},
		"an agent goes dark on a lossy uplink": {events: []object{bothWays(60, 260, "s0-a", 0.1), dark(110, 0)}, from: 80, to: 260, want: someOpen, repaired: true},
		"an agent goes dark later on":          {events: []object{bothWays(60, 260, "s0-a", 0.1), dark(120, 0)}, from: 80, to: 260, want: someOpen, repaired: true},
		"an agent blinks on a lossy uplink":    {events: []object{bothWays(60, 260, "s0-a", 0.1), dark(100, 130)}, from: 80, to: 260, want: someOpen, repaired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.links = plain
			check(t, e.run(t))
		})
	}
}
