package agent

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestWitnessesObeyOnlyTheirOwnLinksTooBig(t *testing.T) {
	t.Parallel()
	const hole = "b0.2-j1"
	for _, c := range []struct {
		link   string
		until  float64
		mended bool
	}{{hole, 999, true}, {hole, 48, false}, {"j0-b0.2", 999, false}} {
		sc := fourBranches(4)
		dropLarge(sc, 30)
		w, a := watch(t, sc, 45)
		hurt := func(f *evidence.Flow) bool { return fullSized(f) && w.crosses(*f, hole) }
		w.pin(a, hurt)
		focus := a.orders.focus
		for _, pin := range focus.Pins {
			ttl := slices.Index(w.truePath(pin.Flow, w.now), findLink(sc, hole).BAddr) + 1
			focus.Orders = append(focus.Orders, plan.Order{Flow: a.orders.pinned[pin.Flow].ref, Rate: 1, TTL: uint8(ttl)})
		}
		a.Apply(w.now, plan.Update{Focus: &focus})
		w.narrow(a, tunnel{far: findLink(sc, c.link).BAddr, from: 45, until: c.until, ration: time.Second})
		w.runUntil(70)
		if sent, lost := a.tallyOf(46, 70, hurt); lost > 0 || (sent > 0) != c.mended {
			t.Errorf("%+v: the witnesses lost %d of %d", c, lost, sent)
		}
		a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 2}})
		w.runUntil(90)
		if sent, lost := a.tallyOf(75, 90, hurt); sent > lost || c.until > 90 && sent > 0 {
			t.Errorf("%+v: %d results of the full size after the verdict", c, sent)
		}
		a.requireAccounted(t)
	}
}
