package agent

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/branches"
	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Each test here is a way in which other probers have been reported to go wrong.

func requireClean(t *testing.T, w *world, a *testAgent) {
	t.Helper()
	if sent, lost := a.tally(0, 1e6); sent == 0 || lost > 0 {
		t.Errorf("lost %d of %d", lost, sent)
	}
	if wrong := w.wrongPaths(a); wrong > 0 || len(a.paths) == 0 {
		t.Errorf("%d of %d paths are wrong", wrong, len(a.paths))
	}
}

func (a *testAgent) hasFlag(flag evidence.HopFlags) bool {
	return slices.ContainsFunc(a.traces, func(tr evidence.Trace) bool {
		return slices.ContainsFunc(tr.Hops, func(h evidence.Hop) bool { return h.Flags&flag != 0 })
	})
}

// rewriteErrors lets change alter each ICMP error on its way to an agent.
func (w *world) rewriteErrors(change func(p, quote *packet.Packet) []byte) {
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p, quote packet.Packet
		if p.Parse(b) == nil && p.Kind.IsError() && quote.ParseQuote(p.Payload) == nil {
			b = change(&p, &quote)
			packet.FinishChecksum(b)
		}
		deliver(at, b)
	}
}

// only makes every target ignore all protocols but one.
func (w *world) only(proto evidence.Proto) {
	answer := map[evidence.Proto]packet.Kind{evidence.TCP: packet.Segment, evidence.ICMP: packet.EchoReply, evidence.UDP: packet.PortUnreachable}[proto]
	inner := w.tamper
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		switch {
		case p.Parse(b) != nil || p.Kind != answer && p.Kind != packet.TimeExceeded:
		case inner != nil:
			inner(at, b, deliver)
		default:
			deliver(at, b)
		}
	}
}

var protocols = []evidence.Proto{evidence.TCP, evidence.ICMP, evidence.UDP}

func crowd(agents int, limit float64) *scenario.Scenario {
	sc := small(1)
	sc.Sites = nil
	addSite(sc, "j0", agents)
	findRouter(sc, "j1").ICMPRate = limit
	return sc
}

func TestField01SharedReplyLimitIsNotLoss(t *testing.T) {
	w := newWorld(t, crowd(2, 1))
	a, b := w.start(0), w.start(1)
	w.runUntil(40)
	requireClean(t, w, a)
	requireClean(t, w, b)
	if ask := a.asks[w.sc.Links[1].BAddr]; ask.Asked <= ask.Answered {
		t.Errorf("the limit does not show in %+v", ask)
	}
}

func TestField02AgentsBackOffFromADrainedRouter(t *testing.T) {
	w := newWorld(t, crowd(6, 10))
	var logs []*[]sentPacket
	for i := range 6 {
		logs = append(logs, w.start(i).log())
	}
	w.runUntil(60)
	offered := 0
	for _, log := range logs {
		offered += count(log, 30, 60, func(p sentPacket) bool { return p.ttl == 3 })
	}
	if offered > 30*15 {
		t.Errorf("with no leases, %d probes in 30 s went to a router that answers 10 a second", offered)
	}
}

func TestField03LimitedTargetLeavesOtherFlowsClean(t *testing.T) {
	sc := small(3)
	sc.Prefixes[0].ReplyRate = 5
	w, a := watch(t, sc, 40)
	lossy := map[netip.Addr]bool{}
	for _, p := range a.records {
		if p.TTL == 0 && len(p.RTTs) < int(p.Sent) {
			lossy[a.defs[p.Flow].Dst] = true
		}
	}
	if len(lossy) != 1 || !lossy[sc.Prefixes[0].Target] || w.wrongPaths(a) > 0 {
		t.Errorf("losses at %v, and %d wrong paths", lossy, w.wrongPaths(a))
	}
}

func TestField04OwnFailuresAreNotMeasured(t *testing.T) {
	w, a := watch(t, small(4), 10)
	a.broken = true
	w.runUntil(12)
	a.broken = false
	w.runUntil(15)
	a.inbox = nil // the socket overflows, and says so
	a.Discard()
	w.runUntil(20)
	a.inbox, w.now = nil, second(30) // the machine is paused
	w.runUntil(40)
	requireClean(t, w, a)
	if sent, _ := a.tally(31, 40); sent == 0 {
		t.Error("probing did not resume")
	}
}

func TestField05AgentsOnOneAddressKeepTheirRepliesApart(t *testing.T) {
	for _, proto := range protocols {
		w := newWorld(t, small(5))
		cfg := w.config(0)
		cfg.Incarnation++
		a, b := w.start(0), w.add(NewCore(cfg, w.now))
		// Both count probes from the same id, and each sees the other's replies.
		b.inflight = a.inflight
		b.inflight.ring = slices.Clone(a.inflight.ring)
		w.tamper = func(at clock.Time, packet []byte, deliver emu.Deliver) {
			a.inbox = append(a.inbox, arrival{at, packet})
			deliver(at, packet)
		}
		w.only(proto)
		w.runUntil(25)
		requireClean(t, w, a)
		requireClean(t, w, b)
	}
}

func TestField06FlowsThatAFirewallBlocksAreReplaced(t *testing.T) {
	w, a := watch(t, small(6), 15)
	blocked := map[evidence.Flow]bool{}
	for _, f := range a.defs {
		f.Size = 0 // no header holds it
		blocked[f.Mirror()] = true
	}
	w.dropFrom(func(_ clock.Time, p *packet.Packet) bool { return blocked[p.Flow] })
	w.runUntil(40)
	if sent, lost := a.tally(30, 40); sent == lost {
		t.Error("no fresh flow was tried")
	}
	w.runUntil(660)
	if sent, lost := a.tally(650, 660); sent == 0 || lost > 0 {
		t.Errorf("lost %d of %d ten minutes later", lost, sent)
	}
}

// unequal has a branch of one router beside a branch of three.
func unequal(seed uint64) *scenario.Scenario {
	sc := chain(seed, 2, 1, 2)
	sc.Links[0].CostAB = 3
	for _, id := range []string{"p", "q", "r"} {
		sc.Routers = append(sc.Routers, scenario.NewRouter(id))
	}
	for _, ends := range [][2]string{{"j0", "p"}, {"p", "q"}, {"q", "r"}, {"r", "j1"}} {
		connect(sc, ends[0], ends[1])
	}
	return sc
}

func TestField07BranchesOfUnequalLengthStayApart(t *testing.T) {
	w, a := watch(t, unequal(7), 20)
	requireClean(t, w, a)
	if a.holes() > 0 {
		t.Errorf("%d holes", a.holes())
	}
	if pairs, _ := compare(t, newWorld(t, unequal(7)).survey().Map(), trueLinks(unequal(7), 200)); pairs != 0 {
		t.Errorf("a survey misses %d links", pairs)
	}
}

func TestField08RouteChangesAreTracedAndAreNotLoss(t *testing.T) {
	for _, event := range []scenario.Event{
		{AtS: 20, Kind: scenario.LinkCost, Link: "j0-b0.0", CostAB: 9},
		{AtS: 20, Kind: scenario.Rehash, Router: "j1"},
	} {
		sc := unequal(8)
		sc.Events = []scenario.Event{event}
		w, a := watch(t, sc, 20)
		if w.wrongPaths(a) == 0 {
			t.Fatalf("%s moved no flow", event.Kind)
		}
		w.runUntil(26)
		requireClean(t, w, a)
	}
}

func TestField09EveryProtocolHoldsItsFlowAndVariesIt(t *testing.T) {
	for _, proto := range protocols {
		w := newWorld(t, small(9))
		w.only(proto)
		a := w.start(0)
		w.runUntil(25)
		requireClean(t, w, a)
		branches := map[netip.Addr]bool{}
		for ref, trace := range a.paths {
			branches[trace.Hops[1].Addr] = a.defs[ref].Proto == proto
		}
		for _, l := range w.sc.Links[:8] {
			if l.A == "j0" && !branches[l.BAddr] {
				t.Errorf("no flow of protocol %d crosses %s", proto, l.ID)
			}
		}
	}
}

func TestField10PerPacketDiamondIsOneSegment(t *testing.T) {
	sc := chain(10, 4, 1, 4, 2)
	findRouter(sc, "j1").Balance = scenario.PerPacket
	w, a := watch(t, sc, 60)
	requireClean(t, w, a)
	late := slices.DeleteFunc(slices.Clone(a.traces), func(tr evidence.Trace) bool { return tr.Time < second(20) })
	if !a.hasFlag(evidence.PerPacket) || len(late) > 10 {
		t.Errorf("no hop is marked, or paths flap: %d late traces", len(late))
	}
	m := newWorld(t, sc).survey().Map()
	for _, l := range m.Links {
		if want := map[bool]int{true: 2}[l.Near == sc.Links[1].BAddr]; l.HiddenHops != want {
			t.Errorf("%+v should hide %d hops", l, want)
		}
	}
	if m.Hops[2].Balance != branches.PerPacket {
		t.Errorf("the balancer is %+v", m.Hops[2])
	}
}

func TestField11FlowLabelIsPartOfTheFlow(t *testing.T) {
	for _, proto := range protocols {
		sc := small(11)
		for i, p := range sc.Prefixes {
			sc.Prefixes[i].Prefix, sc.Prefixes[i].Target = netip.PrefixFrom(twin(p.Target), 120).Masked(), twin(p.Target)
		}
		w := newWorld(t, sc)
		w.only(proto)
		a := w.start(0)
		log := a.log()
		w.runUntil(25)
		requireClean(t, w, a)
		f := a.defs[0]
		others := count(log, 0, 25, func(p sentPacket) bool {
			p.flow.Size = f.Size // no header holds it
			return p.flow.SrcPort == f.SrcPort && p.flow.Dst == f.Dst && p.flow != f
		})
		if f.Label == 0 || others > 0 {
			t.Errorf("flow %+v went out %d times with other fields", f, others)
		}
	}
}

func TestField12RepliesMatchThroughANAT(t *testing.T) {
	for _, proto := range protocols {
		// The emulator's NAT restores the quote. The other leaves its own address and checksum there.
		for _, restores := range []bool{true, false} {
			sc := chain(12, 2, 1, 1)
			w := newWorld(t, sc)
			if restores {
				sc.Sites[0].NAT = netip.MustParseAddr("203.0.113.1")
				w = newWorld(t, sc)
			} else {
				w.rewriteErrors(func(p, quote *packet.Packet) []byte {
					quote.SetSource(netip.MustParseAddr("203.0.113.1"), 999)
					return p.Raw
				})
			}
			w.only(proto)
			a := w.start(0)
			w.runUntil(20)
			requireClean(t, w, a)
			if a.holes() > 0 || !restores && !a.hasFlag(evidence.Translated) {
				t.Errorf("protocol %d: %d holes, or no hop is marked", proto, a.holes())
			}
		}
	}
}

// The emulator refuses any probe whose own checksum is wrong, in every test.
// The sockets finish the sums that a virtual link has left undone, so a wrong one is damage.
func TestField13RepliesWithWrongChecksumsAreLost(t *testing.T) {
	for _, proto := range protocols {
		w := newWorld(t, small(13))
		rng := rand.New(rand.NewPCG(13, 0))
		w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
			if at > second(15) && rng.IntN(10) < 3 {
				b[20+rng.IntN(len(b)-20)] ^= 1 << rng.IntN(8)
			}
			deliver(at, b)
		}
		w.only(proto)
		a := w.start(0)
		w.runUntil(15)
		requireClean(t, w, a)
		w.runUntil(60)
		if sent, lost := a.tally(16, 54); sent < 100 || lost*100 < sent*20 || lost*100 > sent*40 || w.wrongPaths(a) > 0 {
			t.Errorf("protocol %d: lost %d of %d, want 30%%; %d wrong paths", proto, lost, sent, w.wrongPaths(a))
		}
	}
}

func TestField14DuplicatesCancelNoLoss(t *testing.T) {
	sc := small(14)
	for i := range sc.Prefixes {
		sc.Prefixes[i].DuplicateReplies = 1
		sc.Events = append(sc.Events, scenario.Event{AtS: 10, Kind: scenario.TargetLoss, Prefix: sc.Prefixes[i].Prefix, Loss: 0.25})
	}
	_, a := watch(t, sc, 60)
	if sent, lost := a.tally(10, 60); lost*100 < sent*22 || lost*100 > sent*28 {
		t.Errorf("lost %d of %d, want a quarter", lost, sent)
	}
}

func TestField15LateRepliesAreDelay(t *testing.T) {
	for _, addedMs := range []float64{400, 1500, 4000} {
		_, a := watch(t, small(15, scenario.Event{AtS: 20, Kind: scenario.LinkDelay, Link: "j0-b0.1", From: "j0", AddedMs: addedMs}), 90)
		slow := slices.ContainsFunc(a.records, func(p evidence.Probes) bool {
			return p.Time > second(60) && len(p.RTTs) > 0 && p.RTTs[0] > scenario.Millis(addedMs)
		})
		if _, lost := a.tally(0, 90); lost > 0 || !slow {
			t.Errorf("%v ms more: %d lost, slow replies reported: %v", addedMs, lost, slow)
		}
	}
}

func TestField16WrongExtensionLengthsKeepTheHop(t *testing.T) {
	for _, stated := range []byte{0, 17, 32, 64, 255} {
		w := newWorld(t, small(16))
		w.rewriteErrors(func(p, quote *packet.Packet) []byte {
			b := packet.AppendError(nil, p.Kind, p.Flow.Src, p.TTL, quote.Raw, &packet.Extensions{LabelCount: 1})
			b[25] = stated
			return b
		})
		a := w.start(0)
		if w.runUntil(10); a.holes() > 0 || !a.hasFlag(evidence.Tunnel) {
			t.Errorf("stated length %d: %d holes, or no label seen", stated, a.holes())
		}
	}
}

func TestField17ProbesThatNeverWorkedAreNoEvidence(t *testing.T) {
	w := newWorld(t, small(17))
	w.dropFrom(func(_ clock.Time, p *packet.Packet) bool {
		return p.Kind == packet.Segment && p.Flow.Src == w.sc.Prefixes[0].Target
	})
	a := w.start(0)
	w.runUntil(25)
	requireClean(t, w, a)
	protos := map[string]bool{}
	for _, f := range a.defs {
		protos[fmt.Sprint(f.Dst == w.sc.Prefixes[0].Target, f.Proto)] = true
	}
	if len(protos) != 2 || !protos["true icmp"] || !protos["false tcp"] {
		t.Errorf("want echoes to the filtered target only, got %v", protos)
	}
}

func TestField18ZeroTTLForwardingMakesNoSelfLink(t *testing.T) {
	sc := chain(18, 1, 1, 1)
	findRouter(sc, "j1").ForwardZeroTTL = true
	if _, a := watch(t, sc, 10); !a.hasFlag(evidence.ZeroTTL) {
		t.Error("no hop is marked")
	}
	m := newWorld(t, sc).survey().Map()
	if l := m.Links[0]; len(m.Links) != 4 || l.Near != sc.Links[0].BAddr || l.Far != sc.Links[2].BAddr || l.HiddenHops != 1 {
		t.Errorf("links: %+v", m.Links)
	}
}

func TestField19LongSilenceDoesNotEndTheTrace(t *testing.T) {
	sc := chain(19, 1, 1, 1, 1, 1, 1)
	for i := range sc.Routers {
		id := sc.Routers[i].ID
		sc.Routers[i].Silent = id != "j0" && id != "j5"
	}
	w, a := watch(t, sc, 30)
	requireClean(t, w, a)
	if trace := a.paths[0]; !trace.Reached || len(trace.Hops) != 12 || !trace.Hops[10].Addr.IsValid() {
		t.Errorf("trace: %+v", trace)
	}
}

func TestField20ArrivalIsJudgedByKindOfReply(t *testing.T) {
	sc := chain(20, 1, 1, 1)
	w, target := newWorld(t, sc), sc.Prefixes[0].Target
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		switch {
		case p.Parse(b) != nil:
		case p.Flow.Src == target:
			p.SetSource(target.Next(), p.Flow.SrcPort)
		case p.Flow.Src == sc.Links[1].BAddr:
			p.SetSource(target, 0)
		}
		deliver(at, b)
	}
	a := w.start(0)
	w.runUntil(10)
	if sent, lost := a.tally(0, 10); sent == 0 || lost > 0 || len(a.paths[0].Hops) != 6 || a.paths[0].Hops[2].Addr != target {
		t.Errorf("lost %d of %d; trace %+v", lost, sent, a.paths[0])
	}
}

func TestField21PositionComesFromTheTTLSent(t *testing.T) {
	w := newWorld(t, small(21))
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		packet.SetTTL(b, byte(binary.BigEndian.Uint32(b[12:])*37%250+1))
		deliver(at, b)
	}
	a := w.start(0)
	w.runUntil(20)
	requireClean(t, w, a)
}

func TestField22ACutShortSurveySaysSo(t *testing.T) {
	w := newWorld(t, loadDiamonds(t, 22))
	cfg := w.config(0)
	cfg.Targets = append(cfg.Targets, plan.Target{Addr: netip.MustParseAddr("2001:db8::1")}, plan.Target{Addr: netip.MustParseAddr("224.0.0.1")})
	s := NewSurvey(cfg, w.now)
	w.add(s.Core)
	w.runUntil(1)
	m := s.Map()
	missing, _ := compare(t, m, trueLinks(w.sc, 8000))
	if m.Complete || len(m.Links) == 0 || missing == 0 || m.Targets[16].Status != branches.NoRoute || m.Targets[17].Status != branches.Forbidden {
		t.Errorf("complete: %v, %d links, targets %v", m.Complete, len(m.Links), m.Targets)
	}
}
