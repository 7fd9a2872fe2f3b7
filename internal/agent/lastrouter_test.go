package agent

import (
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

// twoLastHops has two ways into its targets' router. It also returns the address of one.
func twoLastHops(t *testing.T, seed uint64) (*world, netip.Addr) {
	sc := chain(seed, 4, 1, 2)
	for n := range sc.Prefixes {
		sc.Prefixes[n].Answers = tcpHosts[seed%3]
	}
	return newWorld(t, sc), sc.Links[3].BAddr
}

func hashOf(f evidence.Flow) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, f)) >> 8 }

// only applies what change does to a's packets to some flows alone.
func (a *testAgent) only(picked func(evidence.Flow) bool, change func()) {
	pass := a.send
	change()
	changed := a.send
	a.send = func(at clock.Time, b []byte) bool {
		if p := new(packet.Packet); p.Parse(b) == nil && picked(p.Flow) {
			return changed(at, b)
		}
		return pass(at, b)
	}
}

func isTCP(f evidence.Flow) bool { return f.Proto == evidence.TCP }

func TestOneOfTwoLastHopsThatResetsTCPMakesLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, last := twoLastHops(t, seed)
		a := w.start(0)
		a.only(isTCP, func() { w.rejectAt(a, rejecter{addr: last, from: 30, until: 200}) })
		w.runUntil(220)
		var answered, lostLate, falselyLost int
		for _, p := range a.records {
			switch lost := int(p.Sent) - len(p.RTTs); {
			case p.TTL != 0:
			case !slices.Contains(w.truePath(a.defs[p.Flow], w.now), last) || p.Time < second(30) || p.Time > second(205):
				falselyLost += lost
			case p.Time > second(50) && p.Time < second(199):
				if answered += len(p.RTTs); p.Time > second(190) {
					lostLate += lost
				}
			}
		}
		if answered > 0 || lostLate == 0 || falselyLost > 0 {
			t.Errorf("seed %d: %d answered, %d lost near the end, %d lost elsewhere", seed, answered, lostLate, falselyLost)
		}
	}
}

func TestOneOfTwoLastHopsThatResetsTheProbePortMakesNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, last := twoLastHops(t, seed)
		a := w.start(0)
		a.only(isTCP, func() { w.rejectAt(a, rejecter{addr: last, from: 30, port: methods[resetMethod].port}) })
		w.runUntil(90)
		if sent, lost := a.tally(0, 90); sent == 0 || lost > 0 {
			t.Errorf("seed %d: %d of %d are lost", seed, lost, sent)
		}
	}
}

func TestALastRouterThatResetSomeFlowsIsNotBelievedWhenItResetsAll(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := firewallWorld(t, seed, tcpHosts[seed%3], 0)
		a := w.start(0)
		a.only(func(f evidence.Flow) bool { return hashOf(f)%4 == 0 }, func() {
			w.rejectTCPIn(a, "j3", rejecter{from: 30, until: float64(60 + 30*(seed%2))})
		})
		w.rejectTCPIn(a, "j3", rejecter{from: 90})
		w.runUntil(150)
		if sent, lost := a.tally(125, 149); sent == 0 || lost < sent {
			t.Errorf("seed %d: only %d of %d are lost", seed, lost, sent)
		}
	}
}

func TestWaysBackThatBecomeUnevenMakeNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for _, perPacket := range []bool{false, true} {
			w, _ := twoLastHops(t, seed)
			a := w.start(0)
			w.shortenWaysBack(1)
			shorten, packets := w.tamper, uint32(0)
			w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
				var p packet.Packet
				if p.Parse(b) != nil {
					t.Fatalf("%x does not parse", b)
				}
				// Flows are dealt again every minute.
				salt := uint32(at.Sub(epoch).Minutes())
				if packets++; perPacket {
					salt = packets
				}
				if at > second(30) && crc32.ChecksumIEEE(fmt.Append(nil, salt, p.Flow))>>8%4 <= uint32(seed%2) {
					shorten(at, b, deliver)
				} else {
					deliver(at, b)
				}
			}
			w.runUntil(200)
			if sent, lost := a.tally(0, 200); sent == 0 || lost > 0 {
				t.Errorf("seed %d, per packet %v: %d of %d are lost", seed, perPacket, lost, sent)
			}
		}
	}
}

func TestAFilterOnTheProbePortThatResetsOtherTCPEndsNoPinnedFlows(t *testing.T) {
	t.Parallel()
	for _, router := range []string{"j1", "j3"} {
		for seed := range uint64(20) {
			w := firewallWorld(t, seed, tcpHosts[seed%2], 0)
			a := w.start(0)
			w.dropProbePortAndReset(a, router, 30, 170)
			w.runUntil(29)
			w.pin(a, func(*evidence.Flow) bool { return true })
			pinned := slices.Clone(a.flows.list)
			for w.now < second(190) {
				focus := a.orders.focus
				a.Apply(w.now, plan.Update{Focus: &focus})
				w.runUntil(w.now.Sub(epoch).Seconds() + 10)
			}
			_, lost := a.tally(160, 170)
			ended := slices.ContainsFunc(pinned, func(f *flow) bool { return f.retired || f.dead() })
			if _, after := a.tally(180, 190); lost == 0 || after > 0 || ended {
				t.Errorf("at %s, seed %d: %d lost near the end, %d after it; a pinned flow has ended: %v", router, seed, lost, after, ended)
			}
		}
	}
}

// dropProbePortAndReset has a router drop the probe port and reset all other TCP.
func (w *world) dropProbePortAndReset(a *testAgent, router string, from, until float64) {
	addrs := w.rejectTCPIn(a, router, rejecter{from: from, until: until})
	send := a.send
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if at < second(from) || at >= second(until) || p.Parse(b) != nil || methodOf(p.Flow) != int(resetMethod) {
			return send(at, b)
		}
		passed := slices.IndexFunc(w.truePath(p.Flow, at), func(hop netip.Addr) bool { return slices.Contains(addrs, hop) })
		return int(p.TTL) > passed+1 || send(at, b)
	}
}

func TestTheVerdictOnAFilterThatResetsOtherTCPLastsAndClears(t *testing.T) {
	t.Parallel()
	for seed, router := range []string{"j1", "j3"} {
		w := newWorld(t, threeSites(uint64(seed)))
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			w.dropProbePortAndReset(a, router, 45, 150)
		}
		cluster.runUntil(149)
		if open := cluster.open(); len(open) == 0 || open[0].ReasonCode == verdict.Unprobed {
			t.Errorf("at %s: %d verdicts are open while it lasts, or unprobed", router, len(open))
		}
		if cluster.runUntil(240); len(cluster.open()) > 0 {
			t.Errorf("at %s: a verdict is %v after the repair", router, cluster.open()[0].State)
		}
	}
}

func TestTheVerdictOnOneOfFourLastHopsLastsAndClears(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		sc := threeSites(seed)
		for n := range sc.Prefixes {
			sc.Prefixes[n].Router = "j2"
		}
		w := newWorld(t, sc)
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			a.only(isTCP, func() { w.rejectAt(a, rejecter{addr: findLink(sc, "b1.0-j2").BAddr, from: 45, until: 150}) })
		}
		cluster.runUntil(80)
		before := cluster.alarmed
		if cluster.runUntil(150); cluster.alarmed-before < 70*time.Second {
			t.Errorf("seed %d: a verdict was open for %v of the last 70 s", seed, cluster.alarmed-before)
		}
		if cluster.runUntil(210); len(cluster.open()) > 0 {
			t.Errorf("seed %d: %q, a minute after the repair", seed, cluster.open()[0].Reason)
		}
	}
}
