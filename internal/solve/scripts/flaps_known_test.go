//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

// The route leads into the hole for 20 s in every 50.
func TestKnownAFlappingRouteIsClearedInItsFirstPause(t *testing.T) {
	t.Parallel()
	l := newLife(120, between(0, forGood, loss("a-x", "a", 1)), between(50, 70, costs("a-x", 2, 9)), between(100, 120, costs("a-x", 2, 9)))
	spare := l.link("a", "x")
	spare["cost_ab"], spare["cost_ba"] = 9, 9
	l.link("x", "z")
	l.run(t, func(t *testing.T, d diary) {
		var wrong error
		for s := 70; s < 105 && wrong == nil; s++ {
			if len(d[s]) == 1 && d[s][0].State == verdict.Cleared {
				wrong = fmt.Errorf("cleared at %d s, though the route flaps again at 100 s", s)
			}
		}
		knownbug.Shows(t, `cleared at \d+ s`, wrong)
	})
}
