package steer

import (
	"net/netip"
	"testing"
)

// nest makes the first prefix a /21, which holds the next seven.
func nest(w *world) (outer *truth, inner []*truth) {
	w.prefixes[0].row.Prefix = netip.MustParsePrefix("198.19.0.0/21")
	return w.prefixes[0], w.prefixes[1:8]
}

func (w *world) movedShare() (share float64) {
	for _, p := range w.prefixes {
		if p.row.InUse != "a" {
			share += p.row.Share
		}
	}
	return share
}

func (w *world) weigh(heavy ...*truth) {
	w.each(func(p *truth) { p.row.Share = 0.1 / float64(all-len(heavy)) })
	for _, p := range heavy {
		p.row.Share = 0.9 / float64(len(heavy))
	}
}

func TestARouteCarriesNoPrefixThatWouldLoseByIt(t *testing.T) {
	// With no next hop for a, nothing can be held there.
	for want, config := range map[int]Config{all - 1: toEach(), all - 2: onlyToB()} {
		play(t, config, func(w *world) {
			_, inner := nest(w)
			w.lose("b", 1, inner[0])
			w.lose("c", 1)
			w.run(30)
			w.lose("a", 0.1)
			w.until(60, "the moves", func() bool {
				if inner[0].row.InUse != "a" {
					w.t.Fatalf("it is carried into a black hole: %v", w.routes)
				}
				return w.on("b") == want
			})
			w.stays("b", want, 30)
			w.lose("a", 0)
			w.until(60, "every route to go", func() bool { return len(w.routes) == 0 })
		})
	}
}

func TestAPrefixThatIsWithdrawnDoesNotFallToTheRouteAroundIt(t *testing.T) {
	play(t, toEach(), func(w *world) {
		_, inner := nest(w)
		w.lose("c", 1)
		moved(w)
		w.lose("b", 1, inner[0])
		w.reaches("a", 1, 3)
		w.stays("a", 1, 60)
		w.refused = true
		w.until(8, "every route to go", func() bool { return len(w.routes) == 0 })
	})
}

func TestAPrefixThatNothingProbesIsCarriedOnlyOffADeadWay(t *testing.T) {
	for loss, want := range map[float64]string{0.1: "a", 1: "b"} {
		w := newWorld(t, 1, onlyToB(), 12)
		outer, inner := nest(w)
		inner[0].unseen = true
		w.lose("a", loss)
		if w.run(40); outer.row.InUse != want || inner[1].row.InUse != "b" {
			t.Errorf("with a loss of %v the routes are %v", loss, w.routes)
		}
	}
}

func TestCarriedPrefixesCountTowardsTheCaps(t *testing.T) {
	light, few := toEach(), toEach()
	light.MaxShare, few.MaxPrefixes = 0.2, 5
	for _, config := range []Config{light, few} {
		play(t, config, func(w *world) {
			_, inner := nest(w)
			w.weigh(inner[:2]...)
			w.lose("a", 0.1)
			for range 60 {
				if w.step(); w.movedShare() > config.MaxShare+1e-6 || max(len(w.routes), all-w.on("a")) > config.MaxPrefixes {
					w.t.Fatalf("%d prefixes with a share of %v are moved by %v", all-w.on("a"), w.movedShare(), w.routes)
				}
			}
			if w.on("a") == all {
				w.t.Error("nothing is moved")
			}
		})
	}
}

func TestTheCapOnSharesFollowsNewWeights(t *testing.T) {
	config := onlyToB()
	config.MaxShare = 0.35
	w := newWorld(t, 1, config, 12)
	w.lose("a", 1)
	w.reaches("b", 8, 12)
	w.weigh(w.prefixes[:3]...)
	if w.step(); w.movedShare() > config.MaxShare || w.prefixes[0].row.InUse != "b" {
		t.Errorf("%v of the traffic is moved", w.movedShare())
	}
}

func TestTheHeaviestGetTheirPlacesBackAfterAnOutage(t *testing.T) {
	config := onlyToB()
	config.MaxPrefixes = 3
	play(t, config, func(w *world) {
		w.weigh(w.prefixes[5:8]...)
		w.lose("a", 0.1)
		heaviest := func() bool { return w.movedShare() > 0.89 }
		w.until(30, "the heaviest to move", heaviest)
		w.refused = true
		w.reaches("a", all, 8)
		w.refused = false
		w.until(20, "the heaviest to move again", heaviest)
	})
}
