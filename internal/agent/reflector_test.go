package agent

import (
	"net/netip"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// pair starts two agents at either end of a network, the first probing the second.
func pair(t *testing.T, events ...scenario.Event) (w *world, sender, reflector *testAgent) {
	sc := chain(1, 0, 2, 1)
	sc.Events = events
	addSite(sc, "j2", 1)
	w = newWorld(t, sc)
	sender, reflector = w.start(0), w.start(1)
	coverage := generous()
	coverage.NewFlowRate = 5
	sender.Apply(w.now, plan.Update{
		Assignment: &plan.Assignment{Version: 1, Peers: []netip.AddrPort{netip.AddrPortFrom(sc.Sites[1].Agents[0], DefaultReflectPort)}},
		Coverage:   coverage,
	})
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Fleet: sc.Sites[0].Agents}})
	return w, sender, reflector
}

func TestOneWayCountsAreExact(t *testing.T) {
	w, sender, reflector := pair(t,
		scenario.Event{AtS: 10, Kind: scenario.LinkLoss, Link: "j1-b1.0", From: "j1", Loss: 0.1},
		scenario.Event{AtS: 10, Kind: scenario.LinkLoss, Link: "j1-b1.0", From: "b1.0", Loss: 0.2})
	type probe struct {
		flow evidence.Flow
		seq  uint32
	}
	arrived := map[probe]bool{}
	reflector.onSend = func(_ clock.Time, b []byte) {
		var p packet.Packet
		if s := (packet.Stamp{}); p.Parse(b) == nil && p.Kind == packet.Datagram && s.Parse(p.Payload) {
			arrived[probe{p.Flow.Mirror(), s.SenderSeq}] = true
		}
	}
	w.runUntil(60)
	next, checked := map[evidence.Ref]uint32{}, 0
	for _, p := range sender.records {
		if p.TTL != 0 {
			continue
		}
		var want uint32
		for range p.Sent {
			if arrived[probe{sender.defs[p.Flow], next[p.Flow]}] {
				want++
			}
			next[p.Flow]++
		}
		if p.OneWay && p.Arrived != want {
			t.Fatalf("%+v: %d arrived", p, want)
		}
		if p.OneWay {
			checked += int(p.Sent)
		}
	}
	if sent, lost := sender.tally(0, 60); checked < sent*98/100 || lost < sent/5 {
		t.Errorf("%d of %d probes have a direction; %d were lost", checked, sent, lost)
	}
}

func TestStampRepliesAreSeenBeforeTheHostsNATPutsTheirPortBack(t *testing.T) {
	for name, c := range map[string]struct {
		otherSession uint16
		heard        bool
	}{"its own": {0, true}, "another agent's": {1, false}} {
		t.Run(name, func(t *testing.T) {
			w, sender, _ := pair(t)
			w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
				var p packet.Packet
				if s := (packet.Stamp{}); p.Parse(b) == nil && p.Kind == packet.Datagram && p.Flow.SrcPort == DefaultReflectPort && s.Parse(p.Payload) {
					p.Flow.DstPort, s.Session = p.Flow.DstPort-40000, s.Session+c.otherSession
					b = packet.AppendStamp(nil, &p.Flow, p.TTL, &s, nil)
				}
				deliver(at, b)
			}
			w.runUntil(20)
			if sent, lost := sender.tally(0, 20); (sent > 100 && lost == 0) != c.heard || !c.heard && lost < sent {
				t.Errorf("%d of %d probes were lost", lost, sent)
			}
		})
	}
}

func TestReflectorTracesTheWayBack(t *testing.T) {
	w, sender, reflector := pair(t)
	w.runUntil(20)
	ways := map[evidence.Flow]bool{}
	for ref, trace := range reflector.paths {
		ways[reflector.defs[ref].Mirror()] = trace.Reached
	}
	for _, f := range sender.defs {
		if !ways[f] {
			t.Errorf("%+v has no way back", f)
		}
	}
	requireClean(t, w, sender)
	if sent, _ := reflector.tally(0, 20); sent > 0 || w.wrongPaths(reflector) > 0 {
		t.Errorf("the reflector probed %d times, and has %d wrong paths", sent, w.wrongPaths(reflector))
	}
}

func TestReflectorIgnoresStrangers(t *testing.T) {
	w, _, reflector := pair(t)
	w.runUntil(10)
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2}})
	log := reflector.log()
	if w.runUntil(20); len(*log) > 0 || len(reflector.paths) > 0 {
		t.Errorf("it sent %d packets, and holds %d flows", len(*log), len(reflector.paths))
	}
}

func TestReflectorSendsNothingToAForbiddenAgent(t *testing.T) {
	for _, fromS := range []float64{0, 10} {
		w, sender, reflector := pair(t)
		w.runUntil(fromS)
		from := sender.cfg.Addrs[0]
		reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2, Fleet: sender.cfg.Addrs, Forbidden: []netip.Prefix{netip.PrefixFrom(from, 32)}}})
		log := reflector.log()
		w.runUntil(20)
		if n := count(log, 0, 20, func(p sentPacket) bool { return p.flow.Dst == from }); n > 0 {
			t.Errorf("forbidden at %v s, it was sent %d packets", fromS, n)
		}
	}
}

func TestReflectorRestartInventsNoForwardLoss(t *testing.T) {
	w, sender, reflector := pair(t)
	w.runUntil(10)
	assignment := reflector.orders.assignment
	reflector.Core = NewCore(w.config(1), w.now)
	reflector.Apply(w.now, plan.Update{Assignment: &assignment})
	w.runUntil(20)
	requireClean(t, w, sender)
	for _, p := range sender.records {
		if p.OneWay && p.Arrived != p.Sent {
			t.Fatalf("%+v", p)
		}
	}
}

func TestAForbiddenAgentDoesNotTakeItsPeersSilenceForLoss(t *testing.T) {
	w, sender, reflector := pair(t)
	forbid := func(version uint64, list ...netip.Prefix) {
		for _, a := range []*testAgent{reflector, sender} {
			next := a.orders.assignment
			next.Version, next.Forbidden = version, list
			a.Apply(w.now, plan.Update{Assignment: &next})
		}
	}
	w.runUntil(10)
	forbid(2, netip.PrefixFrom(sender.cfg.Addrs[0], 32))
	w.runUntil(25)
	forbid(3)
	w.runUntil(45)
	_, lost := sender.tally(0, 45)
	if sent, _ := sender.tally(30, 45); lost > 0 || sent == 0 {
		t.Errorf("it reports %d lost, and sends %d once it is allowed again", lost, sent)
	}
}

// One reply that a NAT hands to the wrong port would otherwise go to and fro for ever.
func TestTwoReflectorsDoNotAnswerEachOther(t *testing.T) {
	w, a, b := pair(t)
	a.cfg.ReflectPort++
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2, Fleet: b.cfg.Addrs}})
	stray := evidence.Flow{Src: a.cfg.Addrs[0], Dst: b.cfg.Addrs[0], Proto: evidence.UDP, SrcPort: a.cfg.ReflectPort, DstPort: b.cfg.ReflectPort}
	reply := new(packet.Stamp).Reflect(0, w.now, w.now, 60)
	log := b.log()
	w.deliver(w.now, packet.AppendStamp(nil, &stray, 60, &reply, nil))
	if w.runUntil(10); len(*log) > 0 {
		t.Errorf("one reply drew %d packets", len(*log))
	}
}
