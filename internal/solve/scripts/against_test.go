//go:build long

package scripts

import (
	"fmt"
	"testing"
)

func TestRepliesThatCrossADeadLinkGetNoSecondVerdict(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := network(t, "s0-a s1-b s2-a s3-b s4-a s5-b a-m0 m0-b a-m1 m1-b a-d0 b-d1 a-d2 b-d3", loss("m1-b", "b", 1))
			sc.Seed, sc.DurationS, sc.ProbesPerAgentPerS = seed, 90, 300
			_, history := live(t, sc)
			if last := history[len(history)-1].Verdicts; len(last) != 1 {
				t.Errorf("there are %d verdicts", len(last))
			}
		})
	}
}
