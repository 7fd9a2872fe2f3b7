package engine_test

import (
	"maps"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
)

// providersOf returns the flows of each provider of a site in AS 1. A path has a digit for each hop's AS, or * for silence.
func providersOf(paths map[string]int) map[uint32]int {
	e, now := engine.New(engine.Config{}), clock.FromSeconds(1.8e9)
	var networks []listfile.Network
	for asn := 1; asn < 10; asn++ {
		networks = append(networks, listfile.Network{Prefix: netip.PrefixFrom(hop(asn, 0), 24), ASN: uint32(asn)})
	}
	e.SetNetworks(networks)
	b := &evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: "ams", Rate: 100}}
	for path, flows := range paths {
		for range flows {
			ref := evidence.Ref(len(b.Flows))
			dst, trace := netip.AddrFrom4([4]byte{10, 0, byte(ref), 1}), evidence.Trace{Flow: ref, Time: now, Reached: true}
			for i, asn := range path {
				h := evidence.Hop{TTL: uint8(i + 1)}
				if asn != '*' {
					h.Addr = hop(int(asn-'0'), 10*strings.Count(path, "*")+i+1)
				}
				trace.Hops = append(trace.Hops, h)
			}
			trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(len(path) + 1), Addr: dst})
			b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: evidence.Flow{Src: hop(1, 200), Dst: dst, Proto: evidence.UDP}})
			b.Traces = append(b.Traces, trace)
			b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: now, Sent: 1, RTTs: []time.Duration{time.Millisecond}})
		}
	}
	e.Add(b, 0)
	e.Cut(now)
	got := map[uint32]int{}
	for _, u := range e.Uplinks() {
		got[u.ASN] = int(math.Round(u.Flows))
	}
	return got
}

func TestANetworkPastSilenceIsNotTakenForAProvider(t *testing.T) {
	for name, c := range map[string]struct {
		paths map[string]int
		want  map[uint32]int
	}{
		"loss hides the provider":     {map[string]int{"12234": 10, "1*234": 10, "1**34": 10, "****4": 10}, map[uint32]int{2: 20, 0: 20}},
		"and all of a rare way":       {map[string]int{"12234": 99, "1***5": 1}, map[uint32]int{2: 99, 0: 1}},
		"a border never answers":      {map[string]int{"1*234": 10, "1554": 10}, map[uint32]int{2: 10, 5: 10}},
		"and loss hides more":         {map[string]int{"1*234": 10, "1**34": 10}, map[uint32]int{2: 10, 0: 10}},
		"one provider behind another": {map[string]int{"1234": 10, "1334": 10, "1*34": 10}, map[uint32]int{2: 10, 3: 20}},
		"silence within the site":     {map[string]int{"1234": 10, "1*134": 10}, map[uint32]int{2: 10, 3: 10}},
	} {
		if got := providersOf(c.paths); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
