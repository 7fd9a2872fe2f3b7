//go:build long

package scripts

import (
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestADeadMemberKeepsItsVerdictWhenTargetsAreReplaced(t *testing.T) {
	t.Parallel()
	member := func(share float64) object {
		return between(30, 150, with(loss("m1-n1", "m1", 1), "flow_share", share))
	}
	for name, events := range map[string][]object{
		"a quarter":                {member(0.25)},
		"a quarter, from later on": {between(40, 150, with(loss("m1-n1", "m1", 1), "flow_share", 0.25))},
		"nearly all":               {member(0.85)},
		"beside other loss":        {member(0.125), between(30, 70, loss("m1-n1", "m1", 0.1))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(220, events...)
			l.upset = func(run *lab.Virtual) {
				var halves [2][]plan.Target
				for i, target := range run.Scenario.Targets() {
					halves[i%2] = append(halves[i%2], target)
				}
				run.Inspect = func(now clock.Time, e *engine.Engine) {
					if s := second(now); s == 0 || s == 80 {
						e.SetTargets(halves[int(s)/80])
					}
				}
			}
			l.run(t, lasts(79, 150))
		})
	}
}
