//go:build long

package scripts

import "testing"

func TestADeadMemberKeepsItsVerdictWhenOtherLossEnds(t *testing.T) {
	t.Parallel()
	l := newLife(190, between(40, 90, loss("m1-n1", "m1", 0.1)), between(40, 135, with(loss("m1-n1", "m1", 1), "flow_share", 1.0/16)))
	for _, router := range []string{"e0", "e1", "e2", "e3"} {
		l.watch(router, 40)
	}
	l.run(t, lasts(70, 135))
}

func TestALossyMemberKeepsItsVerdictWhenOtherLossEnds(t *testing.T) {
	t.Parallel()
	l := newLife(190, between(40, 90, loss("m1-n1", "m1", 0.03)), between(40, 135, with(loss("m1-n1", "m1", 0.2), "flow_share", 0.125)))
	l.run(t, lasts(80, 135))
}
