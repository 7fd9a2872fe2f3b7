//go:build long

package scripts

import (
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

// TestEnds runs real agents, since telling a sick end from its link takes confirmation probes.
func TestEnds(t *testing.T) {
	sickAgent := func(loss, at, until float64) object {
		return object{"kind": "agent_loss", "agent": "198.18.7.1", "loss": loss, "at_s": at, "until_s": until}
	}
	const unprovable = "a link that leads to one target"
	// The last router of the network keeps only its first target.
	lone := func(sc *scenario.Scenario) { sc.Prefixes = sc.Prefixes[:len(sc.Prefixes)-3] }
	for _, c := range []struct {
		name, links string
		events      []object
		change      func(*scenario.Scenario)
	}{
		{unprovable, "in-out" + edges, []object{loss("out-d4", "out", 0.1)}, lone},
		{"that target itself", "in-out" + edges, []object{during(object{"kind": "target_loss", "prefix": "10.10.0.0/24", "loss": 0.1})}, lone},
		{"an agent whose sickness varies", diamond, []object{sickAgent(0.03, 30, 90), sickAgent(0.3, 45, 70)}, nil},
		{"an uplink after its only agent recovers", diamond, []object{sickAgent(1, 20, 35), loss("s1-in", "s1", 0.03)}, nil},
		{"targets that always limit their replies", diamond, []object{loss("a2-out", "a2", 0.03)}, func(sc *scenario.Scenario) {
			for i := 0; i < len(sc.Prefixes); i += 4 {
				sc.Prefixes[i].ReplyRate = float64(20 + 10*i)
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sc := network(t, c.links, c.events...)
			if sc.DurationS = 100; c.change != nil {
				c.change(sc)
			}
			result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			report := score.NewJudge(sc).Score(result.History.Lines)
			if c.name == unprovable {
				// An unseen link back would look the same, so it must be seen and not named.
				if len(report.Claims) > 0 || report.Faults[0].Unnoticed {
					t.Error(report.Problems())
				}
			} else if report.Summary().Errors() > 0 {
				t.Error(report.Problems())
			}
		})
	}
}
