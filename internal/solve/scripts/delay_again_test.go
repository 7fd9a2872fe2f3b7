//go:build long

package scripts

import (
	"testing"

	"hopscope/internal/lab"
)

func TestADelayThatReturnsAfterARerouteHasItsVerdictAgain(t *testing.T) {
	t.Parallel()
	slow := func(from, to float64) object { return between(from, to, delay("z-e3", "e3", 150)) }
	l := newLife(230, costedOut(60, forGood, "m1-n1"), slow(60, 120), slow(170, forGood))
	l.upset = func(run *lab.Virtual) { run.Scenario.Seed += 2 }
	l.run(t, func(t *testing.T, d diary) {
		d.isOpen(t, true, 90, 120)
		d.isOpen(t, true, 200, 230)
	})
}
