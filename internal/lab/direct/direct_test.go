package direct

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const start = clock.Time(1_800_000_000e9)

func network(t *testing.T) *scenario.Scenario {
	t.Helper()
	quirks := gen.Realistic
	quirks.Policers, quirks.NAT = 0.3, 0.3
	made, err := quirks.New("internet", "small", 1)
	if err != nil {
		t.Fatal(err)
	}
	return made.Scenario
}

// Lanes of five split the sites, so a limit or NAT that each lane had to itself would show.
func TestLanesGiveTheSamePacketsAndTimesAsOneWalker(t *testing.T) {
	sc, now, random := network(t), start, rand.New(rand.NewPCG(1, 1))
	for i := range sc.Routers {
		sc.Routers[i].ICMPRate, sc.Routers[i].ICMPBurst = 20, 2
	}
	agents := sc.Agents()
	fleet, one := Attach(emu.New(sc, start), len(agents), 5, func() clock.Time { return now }), emu.New(sc, start).Walker()
	want, got := map[string]bool{}, map[string]bool{}
	const probes = 40_000
	for i := range probes + 10_000 {
		now = now.Add(100 * time.Microsecond)
		conn := fleet.Conn(i % len(agents))
		conn.Receive(func(at clock.Time, p []byte) {
			if got[fmt.Sprintf("%d %x", at, p)] = true; at > now {
				t.Fatal("a packet came before its time")
			}
		})
		// No SYNs go to port 443: each walker times its listeners' retries by its own probes.
		flow := evidence.Flow{Src: agents[i%len(agents)].Addrs[0], Dst: sc.Prefixes[random.IntN(20)].Target, SrcPort: uint16(random.IntN(4)), DstPort: 862}
		if flow.Proto = [...]evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP}[random.IntN(3)]; random.IntN(5) == 0 {
			flow.Dst = agents[random.IntN(len(agents))].Addrs[0]
		}
		if probe := packet.AppendProbe(nil, &flow, uint8(1+random.IntN(20)), 7); i < probes {
			conn.Send(now, probe)
			conn.Flush()
			one.Send(now, probe, func(at clock.Time, p []byte) { want[fmt.Sprintf("%d %x", at, p)] = true })
		}
	}
	if !maps.Equal(got, want) || len(want) < probes/10 || len(want) > probes*3/4 {
		t.Errorf("%d packets differ from the %d of one walker", len(got), len(want))
	}
	if stats := fleet.Stats(); stats.Packets != probes || stats.Spoilt() || fleet.Conn(0).Dropped() != 0 {
		t.Errorf("%+v", stats)
	}
}

func TestAStalledReflectorSpoilsTheRunAndIsNotTakenForLoss(t *testing.T) {
	sc, now := network(t), start
	agents := sc.Agents()
	for i := range sc.Sites {
		sc.Sites[i].NAT = scenario.Site{}.NAT
	}
	fleet := Attach(emu.New(sc, start), len(agents), 1, func() clock.Time { return now })
	sender, reflector, arrived := fleet.Conn(0), fleet.Conn(1), 0
	count := func(clock.Time, []byte) { arrived++ }
	reflector.Receive(count)
	sender.Send(now, packet.AppendProbe(nil, &evidence.Flow{Src: agents[0].Addrs[0], Dst: agents[1].Addrs[0], Proto: evidence.UDP}, 64, 7))
	sender.Flush()
	before := sender.Dropped()
	if now = now.Add(time.Second); sender.Dropped() == before {
		t.Error("the sender was not told while its probe waited")
	}
	if reflector.Receive(count); arrived != 1 || fleet.Stats().Late != 1 {
		t.Errorf("%d arrived; %+v", arrived, fleet.Stats())
	}
}
