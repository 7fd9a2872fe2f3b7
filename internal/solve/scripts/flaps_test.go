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
			l := newLife(300, between(0, forGood, loss("a-x", "a", 1)))
			for at := 50.0; at < 220; at += c[1] {
				l.events = append(l.events, between(at, at+c[0], costs("a-x", int(c[2]), 9)))
			}
			spare := l.link("a", "x")
			spare["cost_ab"], spare["cost_ba"] = 9, 9
			l.link("x", "z")
			l.run(t, lasts(110, 200))
		})
	}
}
