//go:build long

package oncall_test

import (
	"fmt"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// The first fault gets no place. A few of its witnesses' replies cross the second, so those never recover.
func TestAnUnplacedFaultClearsThoughSomeOfItsRepliesCrossALaterOne(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{11, 15, 45} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := threeTransits(125, linkLoss(50, "atl0", "a-lon", 0.2), until(65, linkLoss(30, "cab-br~cab-g1", "cab-br", 0.3)))
			sc.Seed = seed
			var last []verdict.Verdict
			run := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) { last = a.Verdicts }}
			must(run.Run(t.Context()))
			var states []verdict.State
			for _, v := range last {
				states = append(states, v.State)
			}
			if len(states) != 2 || states[0] != verdict.Cleared || states[1] != verdict.Named {
				t.Errorf("the verdicts end as %v, want the first cleared and the second named", states)
			}
		})
	}
}
