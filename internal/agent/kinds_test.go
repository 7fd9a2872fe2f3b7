package agent

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// fourBranches has 16 targets.
func fourBranches(seed uint64) *scenario.Scenario { return chain(seed, 16, 4) }

func findLink(sc *scenario.Scenario, id string) *scenario.Link {
	return &sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == id })]
}

func dropLarge(sc *scenario.Scenario, fromS float64) {
	sc.Events = append(sc.Events, scenario.Event{Kind: scenario.LinkLoss, Link: "b0.2-j1", Loss: 1, AtS: fromS, UntilS: sc.DurationS, Match: scenario.Match{MinBytes: 1401}})
}

// tallyOf is tally for the flows that are picked.
func (a *testAgent) tallyOf(from, to float64, picked func(*evidence.Flow) bool) (sent, lost int) {
	for _, p := range a.records {
		if f := a.defs[p.Flow]; p.TTL == 0 && p.Time >= second(from) && p.Time < second(to) && picked(&f) {
			sent, lost = sent+int(p.Sent), lost+int(p.Sent)-len(p.RTTs)
		}
	}
	return sent, lost
}

func (w *world) crosses(f evidence.Flow, link string) bool {
	return slices.Contains(w.truePath(f, w.now), findLink(w.sc, link).BAddr)
}

func TestAShareOfFlowsIsFullSizedOnTheWire(t *testing.T) {
	for _, answers := range []scenario.Answers{scenario.TCP, scenario.Listen} {
		sc := fourBranches(1)
		for i := range sc.Prefixes {
			sc.Prefixes[i].Answers = answers
		}
		w := newWorld(t, sc)
		a, full := w.start(0), map[evidence.Flow]int{}
		a.onSend = func(_ clock.Time, b []byte) {
			var p packet.Packet
			if p.Parse(b) != nil || !p.Verify() {
				t.Fatalf("a bad packet: %x", b)
			}
			if p.Flow.Size = uint16(len(b)); p.TTL == farTTL {
				full[p.Flow]++
			}
		}
		w.runUntil(90)
		requireClean(t, w, a)
		large := 0
		for _, f := range a.defs {
			sent, _ := a.tallyOf(0, 90, func(g *evidence.Flow) bool { return *g == f })
			if f.Size != 0 {
				large++
				if f.Size != DefaultFullSize || sent == 0 || full[f] < sent {
					t.Errorf("%+v reports %d probes, and sent %d of that size", f, sent, full[f])
				}
			}
		}
		if share := float64(large) / float64(len(a.defs)); share < DefaultFullShare/3 || share > DefaultFullShare {
			t.Errorf("%d of %d flows are large", large, len(a.defs))
		}
	}
}

func TestEveryBranchGetsALargeFlow(t *testing.T) {
	w, a := watch(t, chain(3, 16, 16, 16), 60)
	for _, l := range w.sc.Links {
		if sent, _ := a.tallyOf(40, 60, func(f *evidence.Flow) bool { return f.Size != 0 && w.crosses(*f, l.ID) }); sent == 0 {
			t.Errorf("no large probe crosses %s", l.ID)
		}
	}
}

func TestAPathThatNeverCarriedLargePacketsLosesNothing(t *testing.T) {
	sc := fourBranches(2)
	dropLarge(sc, 0)
	w, a := watch(t, sc, 20)
	var orders []plan.Order
	for ref, f := range a.defs {
		if f.Size != 0 {
			orders = append(orders, plan.Order{Flow: ref, Siblings: 24})
		}
	}
	before := len(a.defs)
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Orders: orders}})
	w.runUntil(60)
	requireClean(t, w, a)
	if large, _ := a.tallyOf(0, 60, evidence.Large.Has); large == 0 || len(a.defs) < before+50 {
		t.Errorf("%d large probes, and %d siblings", large, len(a.defs)-before)
	}
}

func TestANewMTUHoleKillsOnlyLargeFlowsAndTheirSiblingsAreLarge(t *testing.T) {
	sc := fourBranches(4)
	dropLarge(sc, 30)
	w, a := watch(t, sc, 45)
	hurt := func(f *evidence.Flow) bool { return f.Size != 0 && w.crosses(*f, "b0.2-j1") }
	var orders []plan.Order
	for ref, f := range a.defs {
		if hurt(&f) {
			orders = append(orders, plan.Order{Flow: ref, Siblings: 24})
		}
	}
	before := evidence.Ref(len(a.defs))
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Orders: orders}})
	w.runUntil(70)
	if sent, lost := a.tallyOf(31, 70, hurt); sent == 0 || lost < sent {
		t.Errorf("large flows across the hole lost %d of %d", lost, sent)
	}
	if _, lost := a.tallyOf(0, 70, func(f *evidence.Flow) bool { return !hurt(f) }); lost > 0 {
		t.Errorf("the others lost %d", lost)
	}
	dying := 0
	for ref := before; int(ref) < len(a.defs); ref++ {
		f := a.defs[ref]
		if f.Size == 0 || !a.paths[ref].Reached {
			t.Errorf("the sibling %+v has the trace %+v", f, a.paths[ref])
		}
		if hurt(&f) {
			dying++
		}
	}
	if dying == 0 {
		t.Error("no sibling crosses the hole")
	}
}

// tooBig is what the router at from says of b.
func tooBig(from netip.Addr, b []byte, mtu uint16) []byte {
	e := packet.AppendError(nil, packet.Unreachable, from, 64, b, nil)
	header := e[20:]
	if header[1] = 4; from.Is6() {
		header = e[40:]
		header[0], header[1] = 2, 0
	}
	binary.BigEndian.PutUint16(header[6:], mtu)
	var p packet.Packet
	if err := p.Parse(e); err != nil {
		panic(err)
	}
	p.SetSource(from, 0) // It mends the checksums.
	return e
}

func TestARouterThatSaysTooBigIsObeyed(t *testing.T) {
	for _, c := range []struct {
		v6              bool
		fromS           float64
		says, wantBytes uint16
	}{{false, 0, 1400, 1400}, {false, 30, 1400, 1400}, {true, 30, 1400, 1400}, {false, 30, 0, MinFullSize}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			sc := fourBranches(5)
			dropLarge(sc, c.fromS)
			router, far := findLink(sc, "j0-b0.2").BAddr, findLink(sc, "b0.2-j1").BAddr
			for i, p := range sc.Prefixes {
				if c.v6 {
					sc.Prefixes[i].Prefix, sc.Prefixes[i].Target = netip.PrefixFrom(twin(p.Target), 120).Masked(), twin(p.Target)
				}
			}
			if c.v6 {
				router, far = twin(router), twin(far)
			}
			w := newWorld(t, sc)
			a, shrunk := w.start(0), 0
			var told clock.Time
			a.onSend = func(at clock.Time, b []byte) {
				var p packet.Packet
				if p.Parse(b) != nil || p.TTL < 4 || at < second(c.fromS) || !slices.Contains(w.truePath(p.Flow, at), far) {
					return
				}
				if len(b) == int(c.wantBytes) {
					shrunk++
				}
				if len(b) > 1400 && (c.fromS == 0 || at > told.Add(2e9)) { // It rations these errors.
					told = at
					w.deliver(at.Add(testTick), tooBig(router, b, c.says))
				}
			}
			w.runUntil(c.fromS + mtuLasts.Seconds()*c.fromS/30 + 30)
			if requireClean(t, w, a); shrunk == 0 {
				t.Errorf("no probe had %d bytes", c.wantBytes)
			}
		})
	}
}

func TestAHostThatRefusesLongPacketsGetsShorterOnes(t *testing.T) {
	w := newWorld(t, fourBranches(6))
	a, shrunk := w.start(0), 0
	send := a.send
	a.send = func(at clock.Time, b []byte) bool {
		if len(b) == MinFullSize {
			shrunk++
		}
		return len(b) <= 1450 && send(at, b)
	}
	w.runUntil(30)
	if requireClean(t, w, a); shrunk == 0 {
		t.Error("no probe was shortened")
	}
}

func TestARestartDropsTheKindsThatAreNoLongerAskedFor(t *testing.T) {
	w := newWorld(t, fourBranches(9))
	cfg := w.config(0)
	cfg.Kinds.Extra = []evidence.Kind{evidence.OfDSCP(18), evidence.Datagrams}
	first := w.add(NewCore(cfg, w.now))
	w.runUntil(30)
	cfg.Kinds, cfg.Incarnation, w.agents = Kinds{FullShare: NoPadding}, cfg.Incarnation+1, nil
	a := w.add(NewCore(cfg, w.now))
	if a.Restore(first.Save()) != len(first.flows.list) {
		t.Fatal("some flows were not restored")
	}
	w.runUntil(40)
	all, _ := a.tally(32, 40)
	if odd, _ := a.tallyOf(32, 40, func(f *evidence.Flow) bool { return f.Size != 0 || f.Class != 0 || f.Proto != evidence.TCP }); odd > 0 || all == 0 {
		t.Errorf("%d of %d probes are of other kinds", odd, all)
	}
}

func TestExtraKindsGetTheirShareOfFlows(t *testing.T) {
	w := newWorld(t, fourBranches(7))
	cfg := w.config(0)
	cfg.Kinds.Extra = []evidence.Kind{evidence.OfDSCP(18), evidence.Datagrams}
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(60)
	requireClean(t, w, a)
	all, _ := a.tally(40, 60)
	for _, kind := range cfg.Kinds.Extra {
		if sent, _ := a.tallyOf(40, 60, kind.Has); sent < all/8 || sent > all/4 {
			t.Errorf("%v has %d probes of %d", kind, sent, all)
		}
	}
}

func TestAKindThatNothingAnswersLosesNothing(t *testing.T) {
	w := newWorld(t, fourBranches(8))
	w.only(evidence.TCP)
	cfg := w.config(0)
	cfg.Kinds = Kinds{FullShare: NoPadding, Extra: []evidence.Kind{evidence.Datagrams}}
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(60)
	requireClean(t, w, a)
	for _, f := range a.defs {
		if f.Proto != evidence.TCP || f.Size != 0 {
			t.Errorf("it keeps %+v", f)
		}
	}
}
