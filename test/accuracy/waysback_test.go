//go:build long

package accuracy

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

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

func keepsName(e ending) ending {
	e.want = someNamed
	return e
}

func TestADelayOutlastsAnotherWayBack(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]ending{
		"no place, and a hop more":           backBy(viaZY+"z-x x-y", "z-y", "z-x", 2, delayed("y-e1", 30)),
		"quicker by far more, past the link": keepsName(backBy(viaZY+"y-z", "z-y", "y-z", 42, delayed("m1-n1", 15))),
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

func TestADelayOutlastsAQuickerWayBackThatMakesUpForIt(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]ending{
		"no place":          backBy(viaZY+"y-z", "z-y", "y-z", 32, delayed("y-e1", 30)),
		"past the link":     keepsName(backBy(viaZY+"y-z", "z-y", "y-z", 32, delayed("m1-n1", 30))),
		"short of the link": keepsName(backBy(viaY, "y-a", "a-y", 32, delayed("m1-n1", 30))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, e.run(t))
		})
	}
}

// backDelayed slows the replies that cross a link, from one second until another.
func backDelayed(at, until float64, link string) object {
	return object{"at_s": at, "until_s": until, "kind": "link_delay", "link": link, "from": strings.Split(link, "-")[1], "added_ms": 30}
}

// Some flows gain what others lose, just as in a rehash of unequal ways back.
func TestADelayThatMovesToAnotherWayBackLasts(t *testing.T) {
	t.Parallel()
	check(t, ending{links: plain, events: []object{backDelayed(40, 100, "m1-n1"), backDelayed(100, 0, "m2-n2")}, from: 110, to: 340, want: someOpen}.run(t))
}

func TestARepairedLinkLosesItsNameThoughItsFarRouterAnswersLate(t *testing.T) {
	t.Parallel()
	// This is m1-n1.
	near := netip.MustParseAddr("100.64.9.1")
	blames := func(v verdict.Verdict) bool {
		return v.State == verdict.Named && slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Near == near })
	}
	for name, late := range map[string]object{
		"it is busy":                  {"at_s": 90, "kind": "icmp_delay", "router": "n1", "added_ms": 30},
		"the other direction is slow": backDelayed(100, 0, "m1-n1"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fault, was := delayed("m1-n1", 30), false
			fault["until_s"] = 100
			check(t, ending{links: plain, events: []object{fault, late}, from: 70, to: 160, want: func(vs []verdict.Verdict) bool {
				is := slices.ContainsFunc(vs, blames)
				was = was || is
				return was && (!is || vs[0].Watermark < lab.VirtualStart.Add(130*time.Second))
			}}.run(t))
		})
	}
}
