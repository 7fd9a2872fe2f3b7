//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// standing returns a check that one verdict, always the same, is open with no name, large and not muted.
func standing() func([]verdict.Verdict) bool {
	id := ""
	return func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			if v.State == verdict.Cleared || len(v.Links) > 0 || v.ReasonCode == verdict.MayBeEcho || v.Impact.TrafficShare < 0.05 {
				return false
			}
			if id == "" {
				id = v.ID
			}
			return v.ID == id
		})
	}
}

func TestASecondFaultHasAVerdictOfItsOwn(t *testing.T) {
	t.Parallel()
	slow := func(at float64, link string) object {
		return object{"at_s": at, "kind": "link_delay", "link": link, "added_ms": 50}
	}
	bursts := object{"at_s": 40, "kind": "link_loss", "link": "n1-z", "loss": 0.2, "burst_ms": 500}
	for name, e := range map[string]ending{
		"two uplinks die":          {events: []object{bothWays(50, 0, "s1-a", 1), bothWays(55, 0, "s0-a", 1)}, from: 80, to: 90, want: standing()},
		"two ports of a router":    {events: []object{bothWays(50, 0, "z-e0", 1), bothWays(50, 0, "n1-z", 1)}, from: 80, to: 100, want: standing()},
		"beside bursts":            {events: []object{bursts, bothWays(120, 0, "z-e0", 0.1)}, from: 160, to: 170, want: standing()},
		"after a reroute":          {events: []object{bothWays(40, 0, "s1-a", 1), costed(115, 0, "m1-n1", 100, 100), bothWays(120, 0, "s0-a", 1)}, from: 145, to: 155, want: standing()},
		"a delay of the same size": {events: []object{slow(40, "n1-z"), slow(140, "z-e0")}, from: 165, to: 220, want: standing()},
		"a delay far from another": {events: []object{slow(40, "s1-a"), slow(140, "z-e0")}, from: 165, to: 175, want: standing()},
		"before a later outage":    {events: []object{bothWays(50, 0, "z-e0", 1), bothWays(110, 0, "s1-a", 1)}, from: 75, to: 135, want: standing()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.links = plain
			check(t, e.run(t))
		})
	}
}

func TestANamedLinkEndsWithItsOwnFaultBesideAnUnnamedOne(t *testing.T) {
	t.Parallel()
	other := standing()
	for name, e := range map[string]ending{
		"repaired": {events: []object{bothWays(110, 170, "m1-n1", 0.1)}, from: 200, to: 210, want: func(vs []verdict.Verdict) bool {
			cleared := func(v verdict.Verdict) bool { return v.State == verdict.Cleared && len(v.Links) > 0 }
			return other(vs) && slices.ContainsFunc(vs, cleared)
		}},
		"not repaired": {events: []object{bothWays(110, 0, "m1-n1", 0.1)}, from: 135, to: 190, want: someNamed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.links, e.events = plain, append(e.events, bothWays(50, 0, "z-e0", 0.1))
			check(t, e.run(t))
		})
	}
}

func TestAnUplinkHasItsShareFromTheFirstAnswer(t *testing.T) {
	t.Parallel()
	slow := object{"at_s": 50, "kind": "link_delay", "link": "s1-a", "added_ms": 50}
	named := false
	check(t, ending{links: plain, events: []object{slow}, from: 50, to: 65, want: func(vs []verdict.Verdict) bool {
		named = named || someNamed(vs)
		return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named && v.Impact.TrafficShare < 0.1 })
	}}.run(t))
	if !named {
		t.Error("nothing was named")
	}
}
