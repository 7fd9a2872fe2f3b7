package planner

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/plan"
)

var hop = address(100, 1)

func TestFleetSettlesBelowARoutersLimit(t *testing.T) {
	for _, agents := range []int{4, 50, 3000} {
		w := newWorld(8, agents, 0)
		w.hops = func(m *model) []netip.Addr { return []netip.Addr{address(100, 1+m.index%4)} }
		for i := range 4 {
			w.routers[address(100, 1+i)] = hop
		}
		router := w.host(hop)
		router.limit, router.loss = 100, 0.005
		w.run(30*time.Second, nil)
		w.run(10*time.Second, func() {
			if router.offered >= 100 || router.offered < 40 {
				t.Fatalf("%d agents offer %.0f/s", agents, router.offered)
			}
		})
		if limits := w.Limits(); len(limits) != 4 || limits[0].Rate < 85 || limits[0].Rate > 115 || !limits[0].Router {
			t.Errorf("%d agents learnt %+v", agents, limits)
		}
	}
}

func TestLossIsNotALimit(t *testing.T) {
	for _, loss := range []float64{0.005, 0.03, 0.1, 0.5, 0.95, 1} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			w := newWorld(4, 4, 3)
			w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
			w.run(10*time.Second, nil)
			lossy := w.host(target(0))
			before := lossy.offered
			lossy.loss, w.host(hop).loss = loss, loss
			slowed := 0.0
			w.run(4*time.Minute, func() {
				if limits := w.Limits(); limits != nil {
					t.Fatalf("learnt %+v", limits)
				}
				if lossy.offered < 0.8*before {
					slowed += cutSeconds
				}
			})
			if slowed > 20 {
				t.Errorf("the lossy target was slowed for %.0f s", slowed)
			}
		})
	}
}

func TestLossOnSlowFlowsIsNotALimit(t *testing.T) {
	const targets = 300
	w := newWorld(2, 2, targets)
	for i := range targets {
		w.host(target(i)).loss = 0.01 + 0.1*float64(i%10)/10
	}
	w.run(10*time.Minute, nil)
	if limits := w.Limits(); len(limits) > 1 {
		t.Errorf("learnt %d limits: %+v", len(limits), limits)
	}
}

func TestSlowFlowsFindALowLimit(t *testing.T) {
	const targets = 300
	w := newWorld(2, 2, targets)
	for i := range 50 {
		h := w.host(target(100 + i))
		h.limit, h.loss = 2, 0.005
	}
	w.run(2*time.Minute, nil)
	for i := range 50 {
		if h := w.host(target(100 + i)); h.offered > 2 || h.offered < 0.8 || h.missed > 50 {
			t.Errorf("target %d is offered %.1f/s, and refused %d probes", 100+i, h.offered, h.missed)
		}
	}
}

func TestTargetsLimitIsLearntAndKeptUnderFocus(t *testing.T) {
	for _, limit := range []float64{3, 20, 120} {
		w := newWorld(4, 4, 3)
		limited := w.host(target(0))
		limited.limit, limited.loss = limit, 0.005
		w.run(40*time.Second, nil)
		if got := w.Limited(target(0)); got < 0.7*limit || got > 1.15*limit {
			t.Errorf("a limit of %v was learnt as %.1f", limit, got)
		}
		limited.missed = 0
		w.requests = []Request{{Probes: []Probe{{Flow: w.agents[0].flowID(target(0)), Rate: 100}}}}
		w.run(time.Minute, nil)
		if limited.missed > 0 || limited.offered < limit/2 {
			t.Errorf("a limit of %v is offered %.1f/s, and refused %d probes", limit, limited.offered, limited.missed)
		}
	}
}

func TestALimitThatGoesIsForgotten(t *testing.T) {
	w := newWorld(4, 4, 1)
	h := w.host(target(0))
	h.limit = 20
	w.run(time.Minute, nil)
	h.limit = 0
	w.run(8*time.Minute, nil)
	if w.Limits() != nil || h.offered < 120 {
		t.Errorf("the target gets %.0f/s, with limits %+v", h.offered, w.Limits())
	}
}

func TestALimitedHopIsLeasedWithTheNoteThatTellsOfIt(t *testing.T) {
	w := newWorld(1, 8, 50)
	w.join("another")
	told := w.agents[8]
	w.host(hop).limit = 100
	w.hops = func(m *model) []netip.Addr {
		if m == told {
			return nil
		}
		return []netip.Addr{hop}
	}
	w.run(30*time.Second, nil)
	if _, leased := told.leases[hop]; leased || w.Limited(hop) == 0 {
		t.Fatalf("leased before it is known: %v; limit %v", leased, w.Limited(hop))
	}
	w.notes = []plan.Note{{Kind: plan.Fill, TTL: 2, Addr: hop}}
	w.run(3*time.Second, func() {
		if _, leased := told.leases[hop]; leased != (len(told.plan.Coverage.Notes) > 0) {
			t.Errorf("leased: %v, with notes %v", leased, told.plan.Coverage.Notes)
		}
	})
	if len(told.plan.Coverage.Notes) == 0 {
		t.Error("the note never came")
	}
}

// Limited returns the learnt limit of the router or target at addr, or 0.
func (c *Centre) Limited(addr netip.Addr) float64 {
	id := c.Gauges.find(addr)
	if id == noGauge {
		return 0
	}
	return c.Gauges.shownLimit(&c.Gauges.All[id])
}

// Some of each target's probes cross a link that keeps going down.
func TestOutagesAreNoLimit(t *testing.T) {
	const targets = 40
	for _, c := range []struct{ down, up time.Duration }{{2, 8}, {7, 7}, {8, 15}, {10, 5}, {10, 30}, {20, 20}} {
		for _, loss := range []float64{0.25, 0.9} {
			w := newWorld(4, 4, targets)
			run := func(seconds time.Duration, loss float64) {
				for i := range targets {
					w.host(target(i)).loss = loss
				}
				if w.run(seconds*time.Second, nil); w.Limits() != nil {
					t.Fatalf("a loss of %v for %d s in %d taught %d limits", loss, c.down, c.down+c.up, len(w.Limits()))
				}
			}
			run(30, 0)
			for range 6 {
				run(c.down, loss)
				run(c.up, 0)
			}
		}
	}
}

func TestOneOutageIsNoLimitWhereNoCalmIsKnown(t *testing.T) {
	for seconds := range time.Duration(15) {
		w := newWorld(4, 4, 1)
		w.host(target(0)).loss = 0.25
		w.run(seconds*time.Second, nil)
		w.host(target(0)).loss = 0
		if w.run(30*time.Second, nil); w.Limits() != nil {
			t.Errorf("an outage of %d s taught %+v", seconds, w.Limits())
		}
	}
}

func TestALimitThatComesLaterIsLearnt(t *testing.T) {
	w := newWorld(4, 4, 1)
	w.run(time.Minute, nil)
	h := w.host(target(0))
	h.limit, h.tokens = 20, 50
	if w.run(100*time.Second, nil); h.offered > 20 || w.Limited(target(0)) < 15 {
		t.Errorf("the target gets %.0f/s, with limits %+v", h.offered, w.Limits())
	}
}

func TestAnOutageIsNoLimitAtARouter(t *testing.T) {
	for seconds := range time.Duration(12) {
		w := newWorld(4, 4, 0)
		w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
		w.run(30*time.Second, nil)
		w.host(hop).loss = 0.5
		w.run(seconds*time.Second, nil)
		w.host(hop).loss = 0
		if w.run(30*time.Second, nil); w.Limits() != nil {
			t.Errorf("an outage of %d s taught %+v", seconds, w.Limits())
		}
	}
}

func TestOutagesAreNoLimitAtARouter(t *testing.T) {
	for _, c := range []struct{ down, up time.Duration }{{2, 8}, {4, 4}, {7, 7}, {8, 15}, {10, 5}, {10, 30}, {20, 20}, {63, 30}, {66, 30}} {
		for _, loss := range []float64{0.1, 0.25, 0.9} {
			w := newWorld(4, 4, 0)
			w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
			w.run(30*time.Second, nil)
			for range 6 {
				w.host(hop).loss = loss
				w.run(c.down*time.Second, nil)
				w.host(hop).loss = 0
				if w.run(c.up*time.Second, nil); w.Limits() != nil {
					t.Errorf("a loss of %v for %d s in %d taught %+v", loss, c.down, c.down+c.up, w.Limits())
					break
				}
			}
		}
	}
}

func TestARoutersLimitThatComesLaterIsLearnt(t *testing.T) {
	w := newWorld(4, 4, 0)
	w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
	w.run(time.Minute, nil)
	h := w.host(hop)
	h.limit, h.tokens = 50, 50
	if w.run(100*time.Second, nil); h.offered > 50 || w.Limited(hop) < 40 {
		t.Errorf("the router gets %.0f/s, with limits %+v", h.offered, w.Limits())
	}
}

func TestAnOutageAsARoutersLoadRisesIsNoLimit(t *testing.T) {
	for _, loss := range []float64{0.1, 0.5, 0.9} {
		for seconds := range time.Duration(30) {
			w := afterAStampede(7)
			w.host(hop).loss = loss
			w.run(seconds*time.Second, nil)
			w.host(hop).loss = 0
			if w.run(30*time.Second, nil); w.Limits() != nil {
				t.Errorf("a loss of %v for %d s taught %+v", loss, seconds, w.Limits())
			}
		}
	}
}

func TestALimitThatARisingLoadMeetsIsLearnt(t *testing.T) {
	for _, agents := range []int{7, 50, 1000} {
		w := afterAStampede(agents)
		h := w.host(hop)
		h.limit, h.tokens = 100, 50
		w.run(40*time.Second, nil)
		w.run(20*time.Second, func() {
			if h.offered > 100 || w.Limited(hop) < 80 {
				t.Fatalf("with %d more agents the router gets %.0f/s, with limits %+v", agents, h.offered, w.Limits())
			}
		})
	}
}

// afterAStampede has one agent ask a router for 30 s, and then more join it.
func afterAStampede(more int) *world {
	w := newWorld(4, 1, 0)
	w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
	w.run(30*time.Second, nil)
	for i := range more {
		w.join(fmt.Sprint("site", i%4))
	}
	return w
}

// A router with no calm past gets one test, and the end of the outage passes for its cure.
func TestKnownAnOutageInARoutersFirstSecondsIsTakenForALimit(t *testing.T) {
	var wrong error
	for seconds := time.Duration(1); seconds < 12 && wrong == nil; seconds++ {
		w := newWorld(4, 4, 0)
		w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
		w.host(hop).loss = 0.5
		w.run(seconds*time.Second, nil)
		w.host(hop).loss = 0
		if w.run(30*time.Second, nil); w.Limits() != nil {
			wrong = fmt.Errorf("an outage of %d s taught %+v", seconds, w.Limits())
		}
	}
	knownbug.Shows(t, `an outage of \d+ s taught \[{Addr:100\.0\.0\.1 Router:true [^}]*}]`, wrong)
}
