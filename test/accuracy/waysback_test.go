//go:build long

package accuracy

import (
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// viaZY has a trunk from z to y before the last hops.
const viaZY = uplinks + branches + "y-e0 y-e1 y-e2 y-e3 z-y "

// backBy has replies leave a link that takes so long, at 100 s, for a spare one. Probes stay on it.
func backBy(links, link, spare string, ms float64, fault object) ending {
	return ending{
		links: links, unusual: map[string]object{link: {"delay_ms": ms}, spare: {"cost_ab": 9, "cost_ba": 9}},
		events: []object{fault, costed(100, 0, link, 1, 30)}, from: 70, to: 200, want: someOpen,
	}
}

func TestADelayOutlastsAnotherWayBack(t *testing.T) {
	t.Parallel()
	named := func(e ending) ending {
		e.want = someNamed
		return e
	}
	for name, e := range map[string]ending{
		"no place, and a hop more":              backBy(viaZY+"z-x x-y", "z-y", "z-x", 2, delayed("y-e1", 30)),
		"quicker by as much, past the link":     named(backBy(viaZY+"y-z", "z-y", "y-z", 32, delayed("m1-n1", 30))),
		"quicker by far more, past the link":    named(backBy(viaZY+"y-z", "z-y", "y-z", 42, delayed("m1-n1", 15))),
		"quicker by as much, short of the link": named(backBy(viaY, "y-a", "a-y", 32, delayed("m1-n1", 30))),
		"no place, and hops fewer": {
			links: plain + "a-x x-z", unusual: map[string]object{"a-x": {"cost_ab": 9, "cost_ba": 9}},
			events: []object{delayed("z-e1", 60), costed(100, 0, "a-x", 9, 1)}, from: 70, to: 200, want: someOpen,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.outlasts(t)
		})
	}
}

// Its repair is not tested: round trips then fall below all that is known, which proves nothing.
func TestADelayWithNoPlaceOutlastsAQuickerWayBack(t *testing.T) {
	t.Parallel()
	check(t, backBy(viaZY+"z-x x-y", "z-y", "z-x", 20, delayed("y-e1", 30)).run(t))
}

func TestKnownADelayWithNoPlaceThatAQuickerWayBackMakesUpFor(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, backBy(viaZY+"y-z", "z-y", "y-z", 32, delayed("y-e1", 30)).run(t))
}

func TestARehashOfUnequalWaysBackIsNoFault(t *testing.T) {
	t.Parallel()
	const over = 330
	late := lab.VirtualStart.Add(over * time.Second)
	check(t, ending{
		links: plain, unusual: map[string]object{"m1-n1": {"delay_ms": 30}}, events: []object{rehashed(60, "z")}, to: over + 10,
		want: func(vs []verdict.Verdict) bool { return !someNamed(vs) && (noneOpen(vs) || vs[0].Watermark < late) },
	}.run(t))
}
