//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func costs(link string, ab, ba int) object {
	return object{"at_s": 50, "kind": "link_cost", "link": link, "cost_ab": ab, "cost_ba": ba}
}

// longerWayBack has a second area, from b over pN to y. One branch is drained, and all replies move to q, by as many hops.
func longerWayBack(ms float64) *life {
	l := newLife(230, costs("b-q", 9, 1), costs("b-p0", 9, 9), costs("b-p1", 1, 9), costs("b-p2", 1, 9), costs("b-p3", 1, 9))
	for i := range 6 {
		l.link(fmt.Sprint("s", i), "b")
	}
	for i := range 4 {
		l.link("b", fmt.Sprint("p", i))
		l.link(fmt.Sprint("p", i), "y")
	}
	for _, edge := range []string{"f0", "f1"} {
		l.link("y", edge)
		l.watch(edge, 10)
	}
	spare := l.link("b", "q")
	spare["cost_ab"], spare["cost_ba"], spare["delay_ms"] = 9, 9, 2+ms
	l.link("q", "y")["cost_ab"] = 9
	return l
}

func (l *life) closeFirstAt(at float64) *life {
	l.tell = func(s float64, cut *seam.Cut) {
		if s == at {
			cut.Closed = []verdict.Verdict{{ID: "v-1", Closed: &verdict.Closing{At: cut.Now}}}
		}
	}
	return l
}

func TestALongerWayBackThatRoutersShowBecomesUsual(t *testing.T) {
	t.Parallel()
	longerWayBack(30).run(t, func(t *testing.T, d diary) { d.isOpen(t, false, 165, 230) })
}

func TestALongerWayBackThatIsClosedByHandEndsOnlyOnceRoutersShowIt(t *testing.T) {
	t.Parallel()
	const closed = 120
	l := longerWayBack(30).closeFirstAt(closed)
	l.run(t, func(t *testing.T, d diary) {
		d.isOpen(t, true, closed, closed+10)
		d.isOpen(t, false, 165, 230)
	})
}

func TestClosingADelayHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	slow := func(from, to float64) object { return between(from, to, delay("z-e3", "e3", 150)) }
	l := newLife(230, between(60, forGood, costs("m1-n1", 100, 100)), slow(60, 120), slow(170, forGood))
	l.closeFirstAt(105).run(t, func(t *testing.T, d diary) {
		d.isOpen(t, true, 104, 104)
		d.isOpen(t, true, 215, 230)
	})
}

func TestADelayPastAWayBackThatChangedLasts(t *testing.T) {
	t.Parallel()
	l := longerWayBack(0)
	l.events = append(l.events, between(50, forGood, delay("y-f0", "f0", 30)))
	l.run(t, func(t *testing.T, d diary) { d.isOpen(t, true, 90, 230) })
}
