//go:build long

package scripts

import (
	"math"
	"testing"

	"hopscope/internal/lab"
)

func TestADelayThatBeganInAnOutageIsDatedRightOrMarked(t *testing.T) {
	t.Parallel()
	outage := func(s float64) bool { return s > 40 && s < 130 }
	for name, upset := range map[string]func(*lab.Virtual){
		"of the cluster": func(run *lab.Virtual) { run.Down = outage },
		"of the agents":  func(run *lab.Virtual) { run.Paused = outage },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(160, between(50, forGood, delay("m1-n1", "m1", 50)))
			l.upset = upset
			l.run(t, func(t *testing.T, d diary) {
				if v := d.only(t, 160); math.Abs(second(v.Since)-50) > 5 && !v.SinceUnknown {
					t.Errorf("it is dated from %.0f s", second(v.Since))
				}
			})
		})
	}
}
