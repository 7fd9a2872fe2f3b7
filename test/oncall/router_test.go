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

// On these seeds it is first named as a segment, while traces take the replies that would clear the link into it.
func TestALossyRouterThatLimitsItsRepliesIsNamed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{11, 18} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := threeTransits(105, scenario.Event{AtS: 60, Kind: scenario.RouterLoss, Router: "a-nyc", Loss: 0.15})
			sc.Seed = seed
			lines := must(lab.Virtual{Scenario: sc}.Run(t.Context())).History.Lines
			if last := lines[len(lines)-1].Verdicts; !slices.ContainsFunc(last, func(v verdict.Verdict) bool { return v.Scope == verdict.ScopeRouter }) {
				t.Errorf("after 45 s there are %+v", last)
			}
		})
	}
}
