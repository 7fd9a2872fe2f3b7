package emu_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const busyS = 6

// busyNetwork has much of every quirk, and events of every kind that could leave a remembered path stale.
func busyNetwork(t *testing.T, seed uint64, random *rand.Rand) *scenario.Scenario {
	t.Helper()
	quirks := gen.Realistic
	quirks.Policers, quirks.NAT, quirks.Tunnels = 0.05, 0.3, 0.4
	network, err := quirks.New([]string{"internet", "mesh", "clos", "chain"}[seed%4], "tiny", seed)
	if err != nil {
		t.Fatal(err)
	}
	for i := range network.Routers {
		r := &network.Routers[i]
		if r.ForwardZeroTTL = random.IntN(20) == 0; random.IntN(20) == 0 {
			r.Balance = scenario.PerPacket
		}
	}
	for i := range network.Links {
		network.Links[i].Loss = 0.003
	}
	kinds := []scenario.Kind{scenario.LinkLoss, scenario.LinkDelay, scenario.RouterLoss, scenario.LinkCost, scenario.Rehash}
	for i := range 60 {
		link, at := network.Links[random.IntN(len(network.Links))], busyS*random.Float64()
		network.Events = append(network.Events, scenario.Event{
			Kind: kinds[i%len(kinds)], AtS: at, UntilS: at + 2*random.Float64(), Link: link.ID, Router: link.A, Loss: 0.2, AddedMs: 5, CostAB: 500, CostBA: 500,
		})
	}
	return network.Scenario
}

func TestCachedPathsGiveTheSamePacketsAtTheSameTimesInTheSameOrder(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		sc := busyNetwork(t, seed, random)
		// With the larger number of flows, the cache fills and is emptied.
		agents, flows := sc.Agents(), make([]evidence.Flow, []int{100, 100, 3000}[seed%3])
		for i := range flows {
			flows[i] = evidence.Flow{
				Src: agents[random.IntN(len(agents))].Addrs[0], Dst: sc.Prefixes[random.IntN(len(sc.Prefixes))].Target,
				Proto: []evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP}[i%3], SrcPort: uint16(i), DstPort: 443,
			}
			if i%10 == 0 {
				flows[i].Dst = agents[random.IntN(len(agents))].Addrs[0]
			}
		}
		plain, cached := emu.New(sc, 0).Walker(), emu.New(sc, 0).Walker()
		cached.CachePaths(1)
		const probes = 24_000
		var got [2][]string
		for i := range probes {
			probe := packet.AppendProbe(nil, &flows[random.IntN(len(flows))], uint8(1+random.IntN(40)), uint16(1+i))
			flush := random.IntN(20) == 0 || i == probes-1
			for side, w := range []*emu.Walker{plain, cached} {
				w.Queue(emu.Owner, clock.Time(busyS*time.Second/probes)*clock.Time(i), probe, func(at clock.Time, p []byte) {
					got[side] = append(got[side], fmt.Sprint(at, string(p)))
				})
				if flush {
					w.Flush()
				}
			}
		}
		if !slices.Equal(got[0], got[1]) || len(got[0]) < probes/10 {
			t.Errorf("seed %d: %d packets with a cache differ from the %d without", seed, len(got[1]), len(got[0]))
		}
	}
}
