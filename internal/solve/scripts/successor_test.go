//go:build long

package scripts

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// These are the far ends of a-m1 and a-m2.
var intoM1, intoM2 = netip.MustParseAddr("100.64.10.1"), netip.MustParseAddr("100.64.14.1")

func leadsTo(p verdict.Place, far netip.Addr) bool {
	return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Far == far })
}

func costedOut(from, to float64, link string) object {
	return between(from, to, costs(link, 100, 100))
}

// beginsAnew checks that a fault from some second on has a verdict at the end, and never an earlier fault's date.
func (d diary) beginsAnew(t *testing.T, from int) {
	t.Helper()
	d.isOpen(t, true, len(d)-1, len(d)-1)
	for _, v := range slices.Concat(d[from:]...) {
		if second(v.Since) < float64(from-10) {
			t.Fatalf("%s is dated %.0f s", v.ID, second(v.Since))
		}
	}
}

func TestAClosedVerdictLeavesASiblingsFaultAlone(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][2]object{
		"dead":      {loss("a-m1", "a", 1), loss("a-m2", "a", 1)},
		"half dead": {loss("a-m1", "a", 1), with(loss("a-m2", "a", 1), "flow_share", 0.5)},
		"slow":      {delay("a-m1", "a", 30), delay("a-m2", "a", 30)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(200, between(35, 80, faults[0]), costedOut(65, forGood, "a-m1"), between(165, forGood, faults[1]))
			l.closeFirstAt(100).run(t, func(t *testing.T, d diary) {
				d.beginsAnew(t, 165)
				for _, v := range slices.Concat(d[165:]...) {
					if leadsTo(v.Place, intoM1) || v.LastNamed != nil && leadsTo(v.LastNamed.Place, intoM1) {
						t.Fatalf("%s is on the drained link", v.ID)
					}
				}
			})
		})
	}
}

func TestHarmThatReturnsAfterACloseHasANewDate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault     object
		unwatched bool
	}{
		"light loss put back": {fault: loss("a-m1", "a", 0.05)},
		"dead link put back":  {fault: loss("a-m1", "a", 1)},
		"delay put back":      {fault: delay("a-m1", "a", 15)},
		"loss watched again":  {fault: loss("a-m1", "a", 0.2), unwatched: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(180, between(35, forGood, c.fault))
			if c.unwatched {
				l.upset = func(run *lab.Virtual) { run.Paused = func(s float64) bool { return s > 65 && s < 150 } }
			} else {
				l.events = append(l.events, costedOut(65, 150, "a-m1"))
			}
			l.closeFirstAt(100).run(t, func(t *testing.T, d diary) { d.beginsAnew(t, 150) })
		})
	}
}
