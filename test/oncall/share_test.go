//go:build long

package oncall_test

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// trueShare is the part of all traffic that crosses a fault, going out or coming back. Sites carry equal parts.
func trueShare(sc *scenario.Scenario, back bool) (share float64) {
	network, total := emu.New(sc, lab.VirtualStart), 0.0
	for i := range sc.Prefixes {
		total += sc.Prefixes[i].Weight * float64(len(sc.Sites))
		for _, part := range crossing(sc, network, &sc.Events[0], &sc.Prefixes[i], back) {
			share += part * sc.Prefixes[i].Weight
		}
	}
	return share / total
}

// No flow to a prefix is traced across a site's way in, but the replies of all that leave by that provider come back across it.
func TestAFaultOnASitesWayInCountsTheTrafficWhoseRepliesCrossIt(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		sc := threeTransits(110, until(90, linkLoss(50, "a-ams~k-ams", "a-ams", 0.05)))
		if *scenarioFile != "" {
			sc = must(scenario.Load(*scenarioFile))
		}
		sc.Seed += seed
		want, first, last := trueShare(sc, true), (*verdict.Verdict)(nil), verdict.Verdict{}
		must(lab.Virtual{Scenario: sc, Answered: func(a verdict.Answer) {
			for _, v := range a.Verdicts {
				if v.State == verdict.Named && v.Scope == verdict.ScopeLink && first == nil {
					first = &v
				}
				if first != nil && v.ID == first.ID {
					last = v
				}
			}
		}}.Run(t.Context()))
		if first == nil {
			t.Errorf("seed %d: no link was named", sc.Seed)
			continue
		}
		t.Logf("seed %d: %.3f of traffic is named as %.3f, and ends as %.3f", sc.Seed, want, first.Impact.TrafficShare, last.Impact.TrafficShare)
		// The first figure comes from the map, which overstates it where replies come back by another provider.
		if got := last.Impact.TrafficShare; first.Impact.TrafficShare < want/2 || got < want/2 || got > 2*want {
			t.Fail()
		}
	}
}

func TestAnImpactIsNoMoreThanItsSiteHas(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*scenario.Scenario) scenario.Event{
		"uplink": func(*scenario.Scenario) scenario.Event { return linkLoss(40, "a-ams~k-ams", "", 0.2) },
		"agent": func(sc *scenario.Scenario) scenario.Event {
			return scenario.Event{AtS: 40, Kind: scenario.AgentLoss, Agent: sc.Sites[0].Agents[0], Loss: 0.8}
		},
	} {
		for seed := range *seeds {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				sc := threeTransits(100)
				for i := range sc.Sites {
					sc.Sites[i].Agents = sc.Sites[i].Agents[:1]
				}
				sc.Seed, sc.Events = sc.Seed+seed, []scenario.Event{fault(sc)}
				var most verdict.Impact
				must(lab.Virtual{Scenario: sc, Answered: func(a verdict.Answer) {
					for _, v := range slices.DeleteFunc(slices.Clone(a.Verdicts), func(v verdict.Verdict) bool { return v.Impact == nil }) {
						most.TrafficShare, most.Prefixes = max(most.TrafficShare, v.Impact.TrafficShare), max(most.Prefixes, v.Impact.Prefixes)
					}
				}}.Run(t.Context()))
				t.Logf("%+v, of %d sites and %d prefixes", most, len(sc.Sites), len(sc.Prefixes))
				if most.Prefixes == 0 || most.Prefixes > len(sc.Prefixes) || most.TrafficShare > 2/float64(len(sc.Sites)) {
					t.Fail()
				}
			})
		}
	}
}
