//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
)

// The fault's own trial fills the policer, once it has shown that the fault is no limit.
func TestLightLossBehindAPolicerDoesNotGetThePolicerNamed(t *testing.T) {
	links := "a-m0 m0-n0 n0-z m0-n4 n4-z a-m1 m1-n1 n1-z a-m2 m2-n2 n2-z a-m3 m3-n3 n3-z"
	for i := range 12 {
		links += fmt.Sprintf(" s%d-a z-d%d", i, i)
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := network(t, links, object{"kind": "link_loss", "link": "m0-n4", "from": "m0", "loss": 0.03, "at_s": 40})
			sc.Seed, sc.DurationS, sc.ProbesPerAgentPerS, sc.Links[0].PolicePPS = seed, 160, 200, 900
			result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if report := score.NewJudge(sc).Score(result.History.Lines); report.Summary().FalseBlame > 0 || !report.Faults[0].Found {
				t.Error(report.Problems())
			}
		})
	}
}
