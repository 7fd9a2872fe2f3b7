//go:build long

package solve_test

import (
	"fmt"
	"testing"

	"hopscope/internal/model/verdict"
)

// dimAgent plays a day on which a site's only agent loses 70% each way for good, and says if its verdict does not last.
func dimAgent(t *testing.T, seed uint64) error {
	t.Helper()
	s := parse(t, `
		probes packets
		agents 1
		path s0,s1,s2,s3,s4,s5 in w0,w1 mid out d0,d1
		from 30 agent_loss agent=198.18.1.1 loss=0.7`)
	lines := s.play(t, s.network.scenario(t, seed, 360))
	if last := lines[len(lines)-1].Verdicts; len(last) != 1 || last[0].ID != "v-1" || last[0].State != verdict.Undetermined {
		return fmt.Errorf("five minutes later the verdicts are %+v", last)
	}
	return nil
}

func TestASiteWhoseOnlyAgentLosesMostProbesStaysShown(t *testing.T) {
	t.Parallel()
	if err := dimAgent(t, 4); err != nil {
		t.Error(err)
	}
}

func TestASiteWhoseOnlyAgentLosesMostProbesDoesNotLoseItsVerdictLater(t *testing.T) {
	t.Parallel()
	if err := dimAgent(t, 6); err != nil {
		t.Error(err)
	}
}
