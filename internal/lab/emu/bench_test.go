package emu_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/hugeheap"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// kestrel returns a full-size network and a million flows drawn evenly from it,
// which is the worst case for caches.
func kestrel(b *testing.B) (*scenario.Scenario, []evidence.Flow) {
	b.Helper()
	network, err := gen.Classic.New("internet", "kestrel", 1)
	if err != nil {
		b.Fatal(err)
	}
	agents, flows := network.Agents(), make([]evidence.Flow, 1<<20)
	var src netip.Addr
	for i := range flows {
		// An agent sends about this many at each step.
		if i%16 == 0 {
			src = agents[rand.IntN(len(agents))].Addrs[0]
		}
		flows[i] = evidence.Flow{
			Src: src, Dst: network.Prefixes[rand.IntN(len(network.Prefixes))].Target,
			Proto: evidence.TCP, SrcPort: uint16(i), DstPort: 443,
		}
	}
	return network.Scenario, flows
}

func BenchmarkRoundTrip(b *testing.B) {
	hugeheap.Reserve(1 << 30)
	sc, flows := kestrel(b)
	n := emu.New(sc, 0)
	n.Warm()
	w := n.Walker()
	for name, send := range map[string]func(clock.Time, []byte, emu.Deliver) bool{"alone": w.Send, "convoy": func(at clock.Time, p []byte, d emu.Deliver) bool {
		return w.Queue(emu.Owner, at, p, d)
	}} {
		b.Run(name, func(b *testing.B) {
			sent, replies := 0, 0
			var probe []byte
			deliver := func(clock.Time, []byte) { replies++ }
			for ; b.Loop(); sent++ {
				probe = packet.AppendProbe(probe[:0], &flows[sent%len(flows)], 64, 1)
				send(clock.Time(sent)*500, probe, deliver)
			}
			w.Flush()
			b.ReportMetric(float64(replies)/float64(sent), "answered")
		})
	}
}

func BenchmarkWarm(b *testing.B) {
	sc, _ := kestrel(b)
	for b.Loop() {
		emu.New(sc, 0).Warm()
	}
}

// BenchmarkReroute brings the routes to every destination up to date after one link's cost changes.
func BenchmarkReroute(b *testing.B) {
	sc, flows := kestrel(b)
	for i := range b.N {
		link := sc.Links[rand.IntN(len(sc.Links))]
		sc.Events = append(sc.Events, scenario.Event{
			AtS: float64(i), UntilS: float64(i + 1), Kind: scenario.LinkCost, Link: link.ID, CostAB: 1000, CostBA: 1000,
		})
	}
	n := emu.New(sc, 0)
	n.Warm()
	b.ResetTimer()
	var path []emu.Step
	for i := range b.N {
		for _, flow := range flows[:20_000] {
			path, _ = n.Path(clock.Time(i)*clock.Time(time.Second), flow, path[:0])
		}
	}
}
