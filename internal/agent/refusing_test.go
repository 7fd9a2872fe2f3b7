package agent

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// refuseFrom turns the targets' resets into ICMP errors, which each rations as Linux does.
func (w *world) refuseFrom(a *testAgent, from float64) { w.refuseEvery(time.Second, from, a) }

// refuseEvery is refuseFrom with another time between the errors that each agent gets.
func (w *world) refuseEvery(interval time.Duration, from float64, agents ...*testAgent) {
	type syn struct {
		from netip.Addr
		port uint16
		ack  uint32
	}
	sent, fullAt := map[syn][]byte{}, map[[2]netip.Addr]clock.Time{}
	for _, a := range agents {
		a.onSend = func(_ clock.Time, b []byte) {
			if p := new(packet.Packet); p.Parse(b) == nil && p.TCPFlags == packet.SYN {
				sent[syn{p.Flow.Src, p.Flow.SrcPort, p.Seq + 1 + uint32(len(p.Payload))}] = slices.Clone(b)
			}
		}
	}
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(b) != nil || at < second(from) || p.Flow.Proto != evidence.TCP {
			deliver(at, b)
		} else if pair := [2]netip.Addr{p.Flow.Src, p.Flow.Dst}; fullAt[pair].Sub(at) <= 5*interval {
			fullAt[pair] = max(fullAt[pair], at).Add(interval)
			deliver(at, packet.AppendProhibited(nil, p.Flow.Src, p.TTL, sent[syn{p.Flow.Dst, p.Flow.DstPort, p.Ack}]))
		}
	}
}

func TestAHostThatStartsToRefuseShowsNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sc, _, _, _ := line(seed)
		w, a := watch(t, sc, 25)
		w.refuseFrom(a, 30)
		w.runUntil(90)
		_, atFirst := a.tally(30, 32)
		if sent, lost := a.tally(32, 89); sent < 2*57 || lost > 0 || atFirst > 4 {
			t.Errorf("seed %d: lost %d at first, and then %d of %d", seed, atFirst, lost, sent)
		}
	}
}

func TestAHostThatStartsToRefuseIsWatchedByWhatItStillAnswers(t *testing.T) {
	t.Parallel()
	sc, _, _, _ := line(1)
	w, a := watch(t, sc, 25)
	w.refuseFrom(a, 30)
	w.runUntil(60)
	if slices.ContainsFunc(a.targets.list, func(x *target) bool { return !x.alive || x.method != echoMethod }) {
		t.Error("a target is not watched by ping")
	}
}

func TestAHostThatStopsRefusingIsProbedAsBefore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sc, _, _, _ := line(seed)
		for i := range sc.Prefixes {
			sc.Prefixes[i].Answers = scenario.TCP
		}
		w, a := watch(t, sc, 25)
		w.refuseFrom(a, 30)
		w.runUntil(60)
		w.tamper = nil
		w.runUntil(100)
		before, _ := a.tally(20, 29)
		if after, lost := a.tally(90, 99); after < before/2 || lost > 0 {
			t.Errorf("seed %d: %d probes before, and %d after, of which %d were lost", seed, before, after, lost)
		}
	}
}

func TestAHostThatOnlyRefusesGetsAVerdictWhileItIsDead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		sc := threeSites(seed)
		host := &sc.Prefixes[0]
		host.Answers, host.AskerRate = scenario.Prohibited, 1
		sc.Events = []scenario.Event{{AtS: 75, UntilS: 170, Kind: scenario.TargetLoss, Prefix: host.Prefix, Loss: 1}}
		cluster := newWorld(t, sc).reportToEngine(3, 667)
		cluster.runUntil(170)
		during := len(cluster.open())
		if cluster.runUntil(240); during != 1 || len(cluster.open()) > 0 {
			t.Errorf("seed %d: %d verdicts while it was dead, and %d after", seed, during, len(cluster.open()))
		}
	}
}

func TestAHostThatStartsToRefuseAndThenDiesGetsAVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorld(t, threeSites(seed))
		host, cluster := w.sc.Prefixes[0].Target, w.reportToEngine(3, 667)
		for _, a := range w.agents {
			send, fullAt := a.send, clock.Time(0)
			a.send = func(at clock.Time, b []byte) bool {
				var p packet.Packet
				if at < second(45) || p.Parse(b) != nil || p.Flow.Dst != host {
					return send(at, b)
				}
				hops := len(w.truePath(p.Flow, at))
				if int(p.TTL) < hops {
					return send(at, b)
				}
				if at < second(76) && fullAt.Sub(at) <= 5*time.Second {
					fullAt = max(fullAt, at).Add(time.Second)
					w.deliver(at.Add(time.Duration(2*hops-4)*time.Millisecond), packet.AppendProhibited(nil, host, uint8(65-hops), p.Raw))
				}
				return true
			}
		}
		cluster.runUntil(76)
		early := cluster.alarmed
		if cluster.runUntil(160); early > 0 || len(cluster.open()) == 0 {
			t.Errorf("seed %d: a verdict was open for %v while it lived, and %d are now", seed, early, len(cluster.open()))
		}
	}
}

// inIPv6 gives a scenario's hosts IPv6 addresses instead.
func inIPv6(sc *scenario.Scenario) *scenario.Scenario {
	for i := range sc.Prefixes {
		p := &sc.Prefixes[i]
		p.Target = netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0xd, byte(i), 15: 1})
		p.Prefix = netip.PrefixFrom(p.Target, 48).Masked()
	}
	return sc
}

// refusers has four hosts that give each asker so many errors a second, and no other answer.
func refusers(seed uint64, rate float64) *scenario.Scenario {
	sc, _, _, _ := line(seed)
	sc.Links[0].DelayMs = float64(seed % 4 * 20)
	for i := range sc.Prefixes {
		sc.Prefixes[i].Answers, sc.Prefixes[i].AskerRate = scenario.Prohibited, rate
	}
	return sc
}

func TestHostsThatRefuseSeveralProbesASecondShowNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		rate := []float64{2, 5, 10, 16, 18}[seed%5]
		_, a := watch(t, inIPv6(refusers(seed, rate)), 120)
		mayLose := 0
		if rate > 10 {
			mayLose = 4 * 3 // A limit near the rate of asking is first met late, and three misses at each host count.
		}
		if sent, lost := a.tally(0, 120); lost > mayLose || float64(sent) < 4*120*rate/2 {
			t.Errorf("seed %d, %v a second: lost %d of %d", seed, rate, lost, sent)
		}
	}
}

func TestTrueLossShowsAtHostsThatRefuseTenProbesASecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		loss := []float64{0.03, 0.1, 0.3, 0.6, 1}[seed%5]
		sc := inIPv6(refusers(seed, 10))
		sc.Events = []scenario.Event{{AtS: 60, Kind: scenario.LinkLoss, Link: "b2.0-j3", From: "b2.0", Loss: loss}}
		_, a := watch(t, sc, 125)
		sent, lost := a.tally(61, 120)
		if shown := float64(lost) / float64(sent); !(shown > 0.6*loss && shown < 1.6*loss) {
			t.Errorf("seed %d: lost %d of %d, where the link loses %v", seed, lost, sent, loss)
		}
	}
}

func TestHostsThatStartToRefuseSeveralProbesASecondGetNoVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		sc := inIPv6(threeSites(seed))
		for i := range sc.Prefixes {
			sc.Prefixes[i].Answers = scenario.TCP
		}
		w := newWorld(t, sc)
		cluster := w.reportToEngine(3, 400)
		w.refuseEvery(time.Second/3, 60, w.agents...)
		if cluster.runUntil(140); cluster.alarmed > 0 {
			t.Errorf("seed %d: %v", seed, cluster.falseAlarm())
		}
	}
}
