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
func (w *world) refuseFrom(a *testAgent, from float64) {
	type syn struct {
		port uint16
		ack  uint32
	}
	sent, fullAt := map[syn][]byte{}, map[netip.Addr]clock.Time{}
	a.onSend = func(_ clock.Time, b []byte) {
		if p := new(packet.Packet); p.Parse(b) == nil && p.TCPFlags == packet.SYN {
			sent[syn{p.Flow.SrcPort, p.Seq + 1 + uint32(len(p.Payload))}] = slices.Clone(b)
		}
	}
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(b) != nil || at < second(from) || p.Flow.Proto != evidence.TCP {
			deliver(at, b)
		} else if host := p.Flow.Src; fullAt[host].Sub(at) <= 5*time.Second {
			fullAt[host] = max(fullAt[host], at).Add(time.Second)
			deliver(at, packet.AppendProhibited(nil, host, p.TTL, sent[syn{p.Flow.DstPort, p.Ack}]))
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
