//go:build long

package oncall_test

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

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
