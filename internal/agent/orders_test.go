package agent

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// distant has two diamonds, and a round trip of 100 ms of which most lies before them.
func distant(seed uint64, events ...scenario.Event) *scenario.Scenario {
	sc := chain(seed, 4, 1, 4, 2)
	sc.Links[0].DelayMs, sc.Events = 45, events
	return sc
}

// order gives a a new focus, and a coverage that leaves it room.
func (w *world) order(a *testAgent, orders ...plan.Order) {
	a.Apply(w.now, plan.Update{
		Coverage: &plan.Coverage{Version: 1, NewFlowRate: 1, HopRate: 100, TargetRate: 200, SilentRate: 1},
		Focus:    &plan.Focus{Version: a.Versions().Focus + 1, Orders: orders},
	})
}

// timeUntil runs until done, and returns how long that took.
func (w *world) timeUntil(done func() bool) time.Duration {
	w.t.Helper()
	from := w.now
	for !done() {
		if w.tick(); w.now.Sub(from) > 10*time.Second {
			w.t.Fatal("it never happens")
		}
	}
	return w.now.Sub(from)
}

// across returns a flow that meets addr.
func (a *testAgent) across(addr netip.Addr) evidence.Ref {
	refs := a.refs()
	return refs[slices.IndexFunc(refs, func(r evidence.Ref) bool {
		return slices.ContainsFunc(a.paths[r].Hops, func(h evidence.Hop) bool { return h.Addr == addr })
	})]
}

// firstBranch is the address of router b1.0 in distant.
var firstBranch = netip.MustParseAddr("100.64.0.5")

// hopTally adds up the results of hop probes sent from the given second on.
func (a *testAgent) hopTally(ref evidence.Ref, ttl uint8, from float64) (sent, lost int) {
	for _, p := range a.records {
		if p.Flow == ref && p.TTL == ttl && p.Time >= second(from) {
			sent, lost = sent+int(p.Sent), lost+int(p.Sent)-len(p.RTTs)
		}
	}
	return sent, lost
}

func TestAnOrdersFirstResultComesSoon(t *testing.T) {
	for _, ttl := range []uint8{0, 4} {
		w, a := watch(t, distant(1), 30)
		w.order(a, plan.Order{Flow: 0, TTL: ttl, Rate: 2})
		took := w.timeUntil(func() bool {
			return slices.ContainsFunc(a.records, func(p evidence.Probes) bool { return p.Flow == 0 && p.TTL == ttl && p.Time > second(30) })
		})
		if took > 400*time.Millisecond {
			t.Errorf("TTL %d: the first result came after %v", ttl, took)
		}
	}
}

func TestOrderedLossIsReportedWithItsReplies(t *testing.T) {
	w, a := watch(t, distant(2, scenario.Event{AtS: 20, Kind: scenario.LinkLoss, Link: "j0-b0.0", From: "j0", Loss: 0.05}), 30)
	var orders []plan.Order
	for _, ref := range a.refs()[:40] {
		orders = append(orders, plan.Order{Flow: ref, Rate: 8})
	}
	w.order(a, orders...)
	var sent, lost int
	for s := 31.0; s < 200; s += 0.26 {
		a.records = nil
		w.runUntil(s)
		// Only the newest results, which would look clean if replies were reported sooner than losses.
		n, m := a.tally(s-0.6, s)
		sent, lost = sent+n, lost+m
	}
	if share := float64(lost) / float64(sent); sent < 10_000 || share < 0.044 || share > 0.056 {
		t.Errorf("lost %d of %d, want 5%%", lost, sent)
	}
}

func TestRepeatedOrdersDoNotRaiseTheRate(t *testing.T) {
	w, a := watch(t, distant(3), 30)
	log := a.log()
	for s := 30.0; s < 50; s += 0.25 {
		w.order(a, plan.Order{Flow: 0, TTL: 2, Rate: 1})
		w.runUntil(s + 0.25)
	}
	if n := count(log, 30, 50, func(p sentPacket) bool { return p.flow == a.defs[0] && p.ttl == 2 }); n < 19 || n > 25 {
		t.Errorf("%d probes in 20 s at one a second", n)
	}
}

func TestOnlyAgentsWithOrdersSendMoreBatches(t *testing.T) {
	r := newRig(t, DefaultRate, 10*time.Second)
	batches := func() uint64 {
		before := r.cluster.last.Seq
		r.run(t, 10*time.Second)
		return r.cluster.last.Seq - before
	}
	idle := batches()
	r.cluster.update.Focus = &plan.Focus{Version: 1, Orders: []plan.Order{{Flow: 0, Rate: 5}}}
	ordered := batches()
	r.cluster.stats.Throttled = true
	if throttled := batches(); idle != 20 || ordered < 40 || ordered > 55 || throttled != 20 {
		t.Errorf("batches in 10 s: %d idle, %d with an order, %d throttled", idle, ordered, throttled)
	}
}

func TestAnOverloadedClusterGetsFewerSteadyProbes(t *testing.T) {
	r := newRig(t, DefaultRate, 10*time.Second)
	coverage := generous()
	coverage.Version, coverage.NewFlowRate = coverage.Version+1, 1
	r.cluster.update.Coverage = coverage
	results := func(thin float64) float64 {
		r.cluster.stats.Thin = thin
		r.run(t, 3*time.Second)
		r.cluster.sent = 0
		r.run(t, 10*time.Second)
		return float64(r.cluster.sent)
	}
	before, thinned, after := results(0), results(0.6), results(0)
	if thinned < 0.35*before || thinned > 0.5*before || after < 0.95*before || r.cluster.lost > 0 {
		t.Errorf("results in 10 s: %v, then %v, then %v, with %d lost", before, thinned, after, r.cluster.lost)
	}
}

func TestOrderedProbesAreNotThinned(t *testing.T) {
	w, a := watch(t, distant(3), 30)
	log := a.log()
	a.Thin(0.9)
	w.order(a, plan.Order{Flow: 0, Rate: 5})
	w.runUntil(38)
	if n := count(log, 30, 38, func(p sentPacket) bool { return p.flow == a.defs[0] }); n < 38 {
		t.Errorf("%d probes in 8 s at five a second", n)
	}
}

func TestOneHopIsMeasuredOnOrder(t *testing.T) {
	sc := distant(4, scenario.Event{UntilS: 30, Kind: scenario.ICMPLimit, Router: "j2", Silent: true})
	w, a := watch(t, sc, 30)
	log, before, known := a.log(), a.paths[0], len(a.traces)
	w.order(a, plan.Order{Flow: 0, TTL: 5, Retrace: 1})
	took := w.timeUntil(func() bool { return a.paths[0].Time > second(30) })
	truth := w.truePath(a.defs[0], w.now)
	for i, h := range a.paths[0].Hops {
		if measured := h.Flags&evidence.Inferred == 0; h.Addr != truth[i] || measured != (h.TTL == 5) {
			t.Errorf("hop %+v, where %v is", h, truth[i])
		}
	}
	if before.Hops[4].Addr.IsValid() || !a.paths[0].Reached || took > 200*time.Millisecond {
		t.Errorf("%+v became %+v in %v", before, a.paths[0], took)
	}
	w.order(a, plan.Order{Flow: 0, TTL: 5, Retrace: 1})
	w.runUntil(31)
	traces := slices.DeleteFunc(a.traces[known:], func(tr evidence.Trace) bool { return tr.Flow != 0 })
	if n := count(log, 30, 31, func(p sentPacket) bool { return p.flow == a.defs[0] && isHopProbe(p) }); n != 1 || len(traces) != 1 {
		t.Errorf("%d hop probes and %d traces for one order", n, len(traces))
	}
}

func TestAnOrderedHopThatIsSilentIsReportedSo(t *testing.T) {
	w, a := watch(t, distant(5, scenario.Event{AtS: 30, Kind: scenario.LinkLoss, Link: "j0-b0.0", From: "j0", Loss: 1}), 30)
	w.order(a, plan.Order{Flow: 0, TTL: 4, Retrace: 1})
	took := w.timeUntil(func() bool { return a.paths[0].Time > second(30) })
	for _, h := range a.paths[0].Hops {
		if asked := h.TTL == 4; h.Addr.IsValid() == asked || (h.Flags&evidence.Inferred == 0) != asked {
			t.Errorf("hop %+v", h)
		}
	}
	if took > 700*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestAHopAnsweredByAnotherRouterIsRetracedAndNotCounted(t *testing.T) {
	for _, order := range []plan.Order{{TTL: 4, Rate: 20}, {TTL: 4, Retrace: 1}} {
		sc := distant(6, scenario.Event{AtS: 30, Kind: scenario.LinkCost, Link: "j1-b1.0", CostAB: 9})
		w, a := watch(t, sc, 30)
		order.Flow = a.across(firstBranch)
		w.order(a, order)
		took := w.timeUntil(func() bool { return a.paths[order.Flow].Hops[3].Addr == w.truePath(a.defs[order.Flow], w.now)[3] })
		w.runUntil(33)
		early := slices.ContainsFunc(a.records, func(p evidence.Probes) bool {
			return p.Flow == order.Flow && p.TTL == 4 && p.Time > second(30) && p.Time < a.paths[order.Flow].Time
		})
		if took > 400*time.Millisecond || early {
			t.Errorf("%+v: retraced after %v; results from before the trace: %v", order, took, early)
		}
	}
}

func TestOrderedTracesAreQuickAtAnyLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.03, 0.3, 1} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			sc := distant(7, scenario.Event{AtS: 30, Kind: scenario.LinkLoss, Link: "b1.0-j2", From: "b1.0", Loss: loss})
			w, a := watch(t, sc, 31)
			ref := a.across(firstBranch)
			known, have := len(a.paths), len(a.flows.byRef[ref].target.flows)
			w.order(a, plan.Order{Flow: ref, Retrace: 1, Siblings: uint8(have + 16)})
			took := w.timeUntil(func() bool { return len(a.paths) >= known+16 && a.paths[ref].Time > second(31) })
			if took > 900*time.Millisecond || loss == 0 && took > 450*time.Millisecond || w.wrongPaths(a) > 0 {
				t.Errorf("it took %v, and %d paths are wrong", took, w.wrongPaths(a))
			}
			crossing := 0
			for _, sibling := range a.refs()[known:] {
				trace := a.paths[sibling]
				crosses := trace.Hops[3].Addr == firstBranch
				if crosses {
					crossing++
				}
				if blocked := crosses && loss == 1; trace.Reached == blocked || !blocked && len(trace.Hops) != 8 {
					t.Errorf("sibling %+v", trace)
				}
			}
			if crossing == 0 {
				t.Error("no sibling crosses the fault")
			}
		})
	}
}

func TestOrderedHopProbesKeepToALimitForEachAsker(t *testing.T) {
	for _, c := range []struct {
		limit, loss float64
		// The bounds are on what is reported, and sent, in 20 s at 30 a second.
		leastSent, mostSent, leastLost, mostLost int
	}{
		{limit: 1, leastSent: 17, mostSent: 55},
		{limit: 10, leastSent: 150, mostSent: 250, mostLost: 30},
		{leastSent: 580, mostSent: 610},
		{loss: 0.05, leastSent: 580, mostSent: 610, leastLost: 15, mostLost: 45},
		{loss: 0.4, leastSent: 300, mostSent: 610, leastLost: 110, mostLost: 280},
	} {
		sc := distant(8, scenario.Event{AtS: 60, Kind: scenario.LinkLoss, Link: "j1-b1.0", From: "j1", Loss: c.loss})
		findRouter(sc, "b1.0").AskerRate = c.limit
		w, a := watch(t, sc, 60)
		log, ref := a.log(), a.across(firstBranch)
		w.order(a, plan.Order{Flow: ref, TTL: 4, Rate: 30})
		w.runUntil(80)
		sent, lost := a.hopTally(ref, 4, 60)
		wire := count(log, 60, 80, func(p sentPacket) bool { return p.flow == a.defs[ref] && p.ttl == 4 })
		if sent < c.leastSent || wire > c.mostSent || lost < c.leastLost || lost > c.mostLost {
			t.Errorf("%+v: %d sent, %d reported, %d lost", c, wire, sent, lost)
		}
	}
}
