//go:build long

package scripts

import (
	"fmt"
	"testing"
)

func TestARouteThatFlapsIntoABlackHoleKeepsAVerdict(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]float64{{3, 10, 2}, {5, 20, 1}} {
		t.Run(fmt.Sprintf("%v s in %v at cost %v", c[0], c[1], c[2]), func(t *testing.T) {
			t.Parallel()
			flapsIntoAHole(300, c[0], c[1], int(c[2])).run(t, lasts(110, 200))
		})
	}
}

func TestAFlappingRouteOutlastsItsFirstPause(t *testing.T) {
	t.Parallel()
	flapsIntoAHole(120, 20, 50, 2).run(t, func(t *testing.T, d diary) {
		d.noneCleared(t, 120)
		d.isOpen(t, true, 119, 120)
	})
}

// flapsIntoAHole has a route lead into a dead link for a spell of each period, from second 50 to 220.
func flapsIntoAHole(seconds, spell, period float64, cost int) *life {
	l := newLife(seconds, between(0, forGood, loss("a-x", "a", 1)))
	for at := 50.0; at < min(220, seconds); at += period {
		l.events = append(l.events, between(at, at+spell, costs("a-x", cost, 9)))
	}
	spare := l.link("a", "x")
	spare["cost_ab"], spare["cost_ba"] = 9, 9
	l.link("x", "z")
	return l
}
