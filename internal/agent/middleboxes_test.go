package agent

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/agent/branches"
	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// conntrack is a gateway beside an agent that tracks TCP flows as Linux does: a SYN makes an entry,
// a reset that comes back ends it, and nothing comes in without one. test/linuxrouters has the real thing.
type conntrack struct {
	w *world
	a *testAgent
	// from is when it starts to filter. With ports, it draws one for each entry.
	from  clock.Time
	ports *rand.Rand
	// outside and inside give the port of each entry on the other side.
	outside, inside map[netip.AddrPort]uint16
}

func (w *world) behindConntrack(a *testAgent) *conntrack {
	g := &conntrack{w: w, a: a, outside: map[netip.AddrPort]uint16{}, inside: map[netip.AddrPort]uint16{}}
	send := a.send
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if p.Parse(slices.Clone(b)) != nil || p.Kind != packet.Segment {
			return send(at, b)
		}
		key := netip.AddrPortFrom(p.Flow.Dst, p.Flow.SrcPort)
		for g.outside[key] == 0 {
			port := p.Flow.SrcPort
			if g.ports != nil {
				port = uint16(1024 + g.ports.IntN(60000))
			}
			if public := netip.AddrPortFrom(p.Flow.Dst, port); g.inside[public] == 0 {
				g.outside[key], g.inside[public] = port, p.Flow.SrcPort
			}
		}
		p.SetSource(p.Flow.Src, g.outside[key])
		return send(at, p.Raw)
	}
	return g
}

// drops puts back the port of a packet that comes in, unless it has no entry.
func (g *conntrack) drops(in arrival) bool {
	var p, quote packet.Packet
	switch {
	case p.Parse(in.packet) != nil:
		return true
	case p.Kind.IsError() && quote.ParseQuote(p.Payload) == nil && quote.Kind == packet.Segment:
		port := g.inside[netip.AddrPortFrom(quote.Flow.Dst, quote.Flow.SrcPort)]
		if port == 0 {
			return true
		}
		binary.BigEndian.PutUint16(quote.Raw[20:], port)
	case p.Kind == packet.Segment:
		public := netip.AddrPortFrom(p.Flow.Src, p.Flow.DstPort)
		port := g.inside[public]
		if port == 0 {
			return true
		}
		if binary.BigEndian.PutUint16(p.Raw[22:], port); p.TCPFlags&packet.RST != 0 && in.at >= g.from {
			delete(g.inside, public)
			delete(g.outside, netip.AddrPortFrom(p.Flow.Src, port))
		}
	}
	packet.FinishChecksum(in.packet)
	return false
}

func (g *conntrack) runUntil(seconds float64) {
	for g.w.now < second(seconds) {
		slices.SortStableFunc(g.a.inbox, func(x, y arrival) int { return cmp.Compare(x.at, y.at) })
		g.a.inbox = slices.DeleteFunc(g.a.inbox, func(in arrival) bool { return in.at <= g.w.now.Add(testTick) && g.drops(in) })
		g.w.tick()
	}
}

// Whatever is ordered on a flow, a gateway that forgets it at each reset drops none of its results.
func TestAStatefulGatewayMakesNoLossAndHidesNone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		rng := rand.New(rand.NewPCG(seed, 2))
		const loss = 0.1
		sc := distant(seed, scenario.Event{AtS: 50, Kind: scenario.LinkLoss, Link: "j1-b1.0", From: "j1", Loss: loss})
		sc.Links[rng.IntN(2)*10].DelayMs = 20 + 80*rng.Float64()
		w := newWorld(t, sc)
		a := w.start(0)
		g := w.behindConntrack(a)
		g.runUntil(25)
		ref := a.across(firstBranch)
		w.order(a, plan.Order{Flow: ref, Rate: 40}, plan.Order{Flow: ref, TTL: uint8(3 + rng.IntN(5)), Rate: 10}, plan.Order{Flow: ref, Retrace: 1})
		g.runUntil(49)
		var ends, hops int
		for _, p := range a.records {
			if len(p.RTTs) < int(p.Sent) {
				t.Fatalf("seed %d: in the calm, %+v", seed, p)
			} else if ordered := p.Flow == ref && p.Time > second(25); ordered && p.TTL == 0 {
				ends += int(p.Sent)
			} else if ordered {
				hops++
			}
		}
		if ends < 40 || hops < 40 || w.wrongPaths(a) > 0 {
			t.Errorf("seed %d: %d and %d ordered results in 24 s, and %d wrong paths", seed, ends, hops, w.wrongPaths(a))
		}
		g.runUntil(150)
		if sent, lost := a.hopTally(ref, 0, 51); math.Abs(float64(lost)-loss*float64(sent)) > 3.5*math.Sqrt(loss*float64(sent)) {
			t.Errorf("seed %d: lost %d of %d, want a tenth", seed, lost, sent)
		}
		a.requireAccounted(t)
	}
}

func TestAGatewayThatStartsToKeepStateIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, distant(1))
	a := w.start(0)
	g := w.behindConntrack(a)
	g.from = second(40)
	g.runUntil(25)
	w.order(a, plan.Order{Flow: 0, Rate: 40})
	g.runUntil(40)
	if sent, _ := a.hopTally(0, 0, 25); sent < 14*40 {
		t.Errorf("%d results in 15 s with no state kept", sent)
	}
	g.runUntil(70)
	if sent, lost := a.tally(46, 70); sent == 0 || lost > 0 {
		t.Errorf("lost %d of %d", lost, sent)
	}
}

func TestBehindANATThatDrawsPortsPathsAreTrue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		sc := distant(seed)
		sc.Prefixes[0].Answers = scenario.TCP
		w := newWorld(t, sc)
		a := w.start(0)
		g := w.behindConntrack(a)
		g.ports = rand.New(rand.NewPCG(seed, 3))
		g.runUntil(60)
		requireClean(t, w, a)
		for ref, trace := range a.paths {
			f := a.defs[ref]
			onlyTCP := f.Dst == sc.Prefixes[0].Target
			if fork := trace.Hops[3]; (f.Proto == evidence.TCP) != onlyTCP || fork.Addr.IsValid() == onlyTCP || !trace.Reached {
				t.Fatalf("seed %d: %+v has the trace %+v", seed, f, trace)
			}
		}
		if said := strings.Join(a.Caveats(), "\n"); !strings.Contains(said, "and 2 more: a NAT gives") || !strings.Contains(said, "only TCP is answered") {
			t.Errorf("seed %d: it says %q", seed, said)
		}
	}
}

func TestAPerPacketBalancerIsNotTakenForANAT(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sc := chain(seed, 4, 2, 4)
		findRouter(sc, fmt.Sprint("j", seed%2)).Balance = scenario.PerPacket
		if _, a := watch(t, sc, 70); a.nat[0].fork != 0 {
			t.Errorf("seed %d: %q", seed, a.Caveats())
		}
	}
}

func TestTCPIsTheLastResortWhereRepliesAreLabelledAnew(t *testing.T) {
	t.Parallel()
	for _, from := range []float64{0, 20} {
		sc := chain(1, 0, 4)
		for n, answers := range []scenario.Answers{scenario.Listen | scenario.Echo, scenario.Listen} {
			target := twin(netip.AddrFrom4([4]byte{10, 0, 0, byte(n + 1)}))
			sc.Prefixes = append(sc.Prefixes, scenario.NewPrefix(netip.PrefixFrom(target, 128), "j1", target))
			sc.Prefixes[n].Answers = answers
		}
		w := newWorld(t, sc)
		rng := rand.New(rand.NewPCG(1, 4))
		w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
			// The label picks one of two ways back.
			if b[6] == byte(evidence.TCP) && at > second(from) {
				binary.BigEndian.PutUint16(b[2:], uint16(1+rng.IntN(0xffff)))
				at = at.Add(time.Duration(b[3]%2) * 10 * time.Millisecond)
			}
			deliver(at, b)
		}
		a := w.start(0)
		w.runUntil(60)
		requireClean(t, w, a)
		used := map[netip.Addr]evidence.Proto{}
		for _, p := range a.records {
			if f := a.defs[p.Flow]; p.Time > second(from+5) {
				used[f.Dst] |= f.Proto
			}
		}
		if used[sc.Prefixes[0].Target] != evidence.ICMP || used[sc.Prefixes[1].Target] != evidence.TCP {
			t.Errorf("with labels from second %v it uses %v", from, used)
		}
	}
}

// rejecter is a router that answers what it should forward.
type rejecter struct {
	addr        netip.Addr
	from, until float64
	// early ones act before they look at the TTL. Forgers send their ICMP errors in the target's name,
	// and mute ones send only resets. One with a port lets all else through.
	early, forges, mute bool
	// prohibits has SYNs get such errors too.
	prohibits  bool
	port       uint16
	initialTTL uint8
}

func (w *world) rejectAt(a *testAgent, r rejecter) {
	send := a.send
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if p.Parse(b) != nil || at < second(r.from) || r.until != 0 && at >= second(r.until) || r.port != 0 && p.Flow.DstPort != r.port {
			return send(at, b)
		}
		passed := slices.Index(w.truePath(p.Flow, at), r.addr)
		if passed < 0 || int(p.TTL) <= passed || int(p.TTL) == passed+1 && !r.early {
			return send(at, b)
		}
		ttl, from := cmp.Or(r.initialTTL, 64)-uint8(passed), r.addr
		if r.forges {
			from = p.Flow.Dst
		}
		if back := at.Add(time.Duration(2*passed) * time.Millisecond); p.TCPFlags == packet.SYN && !r.prohibits {
			w.deliver(back, packet.AppendAnswer(nil, &p, ttl))
		} else if !r.mute {
			w.deliver(back, packet.AppendError(nil, packet.PortUnreachable, from, ttl, p.Raw, nil))
		}
		return true
	}
}

func (r rejecter) String() string {
	return fmt.Sprintf("%v (early %v, forges %v, mute %v, TTL %d)", r.addr, r.early, r.forges, r.mute, r.initialTTL)
}

// rejecters are each kind of firewall, at the given addresses.
func rejecters(addrs ...netip.Addr) (all []rejecter) {
	for _, addr := range addrs {
		for _, r := range []rejecter{{}, {forges: true}, {mute: true}, {initialTTL: 255}, {early: true}} {
			r.addr = addr
			all = append(all, r)
		}
	}
	return all
}

// line is a plain hop, a diamond of four and a plain hop. It also returns the addresses of the first router, a branch and the last router.
func line(seed uint64) (sc *scenario.Scenario, first, branch, last netip.Addr) {
	sc = chain(seed, 4, 1, 4, 1)
	return sc, sc.Links[0].BAddr, sc.Links[2].BAddr, sc.Links[11].BAddr
}

func TestAFirewallThatStartsToAnswerMakesLoss(t *testing.T) {
	t.Parallel()
	_, first, branch, last := line(0)
	for i, r := range append(rejecters(first, branch, last), rejecter{addr: first, early: true, mute: true}, rejecter{addr: branch, early: true, forges: true}) {
		for _, answers := range []scenario.Answers{0, scenario.Listen | scenario.Echo, scenario.Echo} {
			sc, _, _, _ := line(uint64(i))
			for n := range sc.Prefixes {
				sc.Prefixes[n].Answers = answers
			}
			w := newWorld(t, sc)
			a := w.start(0)
			r.from, r.until = 30, 200
			w.rejectAt(a, r)
			w.runUntil(230)
			var sent, lost, falselyAnswered, falselyLost int
			for _, p := range a.records {
				switch crosses := slices.Contains(w.truePath(a.defs[p.Flow], w.now), r.addr); {
				case p.TTL != 0:
				case !crosses || p.Time < second(30) || p.Time > second(202):
					falselyLost += int(p.Sent) - len(p.RTTs)
				case p.Time > second(36) && p.Time < second(199):
					sent, falselyAnswered = sent+int(p.Sent), falselyAnswered+len(p.RTTs)
					if p.Time > second(190) {
						lost++
					}
				}
			}
			if falselyAnswered > 0 || falselyLost > 0 || lost == 0 || w.wrongPaths(a) > 0 {
				t.Errorf("%+v, answers %v: %d of %d answered, %d lost near the end, %d lost elsewhere, %d wrong paths",
					r, answers, falselyAnswered, sent, lost, falselyLost, w.wrongPaths(a))
			}
		}
	}
}

func TestHopProbesThatAFirewallRefusesAreLost(t *testing.T) {
	t.Parallel()
	sc, first, _, _ := line(1)
	w := newWorld(t, sc)
	a := w.start(0)
	w.rejectAt(a, rejecter{addr: first, from: 30})
	w.runUntil(40)
	w.order(a, plan.Order{Flow: 0, TTL: 2, Rate: 5}, plan.Order{Flow: 0, TTL: 4, Rate: 5})
	w.runUntil(50)
	sent, lost := a.hopTally(0, 2, 40)
	if sentPast, lostPast := a.hopTally(0, 4, 40); sent < 30 || lost > 0 || sentPast < 30 || lostPast < sentPast {
		t.Errorf("lost %d of %d at the firewall, and %d of %d past it", lost, sent, lostPast, sentPast)
	}
}

func TestAFirewallThatClosesOnePortIsGoneRound(t *testing.T) {
	t.Parallel()
	sc, first, _, _ := line(1)
	w := newWorld(t, sc)
	a := w.start(0)
	w.rejectAt(a, rejecter{addr: first, from: 30, port: methods[resetMethod].port})
	w.runUntil(50)
	requireClean(t, w, a)
	for ref := range a.paths {
		if f := a.defs[ref]; f.DstPort == methods[resetMethod].port {
			t.Fatalf("%+v is kept", f)
		}
	}
}

func TestAShorterRouteIsNotTakenForAFirewall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		sc, _, _, _ := line(seed)
		// A shortcut of one or several hops comes into use, alone or beside the old way.
		connect(sc, []string{"j2", "j1", "j0"}[seed%3], "j3")
		shortcut := &sc.Links[len(sc.Links)-1]
		shortcut.CostAB, shortcut.CostBA = 99, 99
		e := scenario.Event{AtS: 30, Kind: scenario.LinkCost, Link: shortcut.ID, CostAB: 1, CostBA: 1}
		if seed%2 == 0 {
			e.CostAB, e.CostBA = 2, 2
		}
		sc.Events = []scenario.Event{e}
		for n := range sc.Prefixes {
			sc.Prefixes[n].Answers = []scenario.Answers{0, scenario.TCP, scenario.Listen, scenario.UDP}[n]
		}
		w, a := watch(t, sc, 100)
		if requireClean(t, w, a); t.Failed() {
			t.Fatalf("seed %d: %q", seed, a.Caveats())
		}
	}
}

func TestASurveyIsNotFooledByRefusalsInATargetsName(t *testing.T) {
	t.Parallel()
	sc, first, _, last := line(1)
	for _, r := range rejecters(first, last) {
		w := newWorld(t, sc)
		s := NewSurvey(w.config(0), w.now)
		w.rejectAt(w.add(s.Core), r)
		w.runUntil(100)
		m := s.Map()
		if reached := slices.ContainsFunc(m.Targets, func(x branches.Target) bool { return x.Status == branches.Reached }); reached || !m.Complete {
			t.Errorf("%+v: %+v, complete: %v, %q", r, m.Targets, m.Complete, m.Notes)
		}
	}
}
