package solve_test

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestASiteWhoseOnlyAgentLosesEveryProbeStaysShown(t *testing.T) {
	t.Parallel()
	s := parse(t, `
		probes packets
		agents 1
		path s0,s1,s2 in w0,w1 mid out d0,d1
		from 30 agent_loss agent=198.18.1.1 loss=1`)
	lines := s.play(t, s.network.scenario(t, 1, 90))
	if last := lines[len(lines)-1].Verdicts; len(last) != 1 || last[0].State != verdict.Undetermined {
		t.Errorf("a minute later the verdicts are %+v", last)
	}
}
