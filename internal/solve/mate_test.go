package solve

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

func TestAHoleIsListedWithTheRouterThatHasTheOtherEndOfItsLastLink(t *testing.T) {
	// The addresses d and e are the two ends of one link, and no trace shows both.
	over := verdict.Link{Near: hopAddr('a'), Far: hopAddr('e'), HiddenHops: 1}
	for other, want := range map[string][]verdict.Link{
		"ad*x": {over, {Near: hopAddr('a'), Far: hopAddr('d')}, {Near: hopAddr('d'), Far: hopAddr('e')}},
		"ah*x": {over},
		"wd*x": {over},
	} {
		v, flows := viewOf(map[string]float64{"a*e": 20, other: 0})
		var c claim
		v.addLink(&c, bounds{flows["a*e"], stretch{1, 3}})
		if !slices.Equal(c.Links, want) {
			t.Errorf("beside %s it lists %v, want %v", other, c.Links, want)
		}
	}
}

func TestAHoleIsNotTakenForSilentIfALimitedRouterIsSeenToLieThere(t *testing.T) {
	// The router at b is short of replies, and d is the other end of e's link. Only other sites hear them.
	for _, c := range []struct {
		own, other string
		want       bool
	}{
		{"a*e", "wd*x", true},
		{"a**e", "wb*e", true},
		{"a*e", "wb*e", false},
		{"a**e", "wh*e", false},
	} {
		v, flows := viewOf(map[string]float64{c.own: 20, c.other: 0})
		v.Live, v.Limits = true, map[netip.Addr]float32{hopAddr('b'): 10, hopAddr('d'): 10}
		w := flows[c.own]
		for i := range w.Flow.Hops {
			w.Flow.Hops[i].RTT, w.Flow.Hops[i].Unheard = time.Millisecond, true
		}
		var got claim
		v.addLink(&got, bounds{w, stretch{1, len(c.own)}})
		if got.unfilled != c.want {
			t.Errorf("beside %s, the claim on %s waits: %v", c.other, c.own, got.unfilled)
		}
	}
}
