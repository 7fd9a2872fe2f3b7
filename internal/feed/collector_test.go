package feed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/model/listfile"
)

func testCollector() *collector {
	m := testMetrics()
	t := newTraffic([]uint32{64496}, []netip.Prefix{netip.MustParsePrefix("198.18.9.0/24")}, m)
	t.route(must(listfile.Networks("", strings.NewReader("198.18.0.0/15 AS1\n198.18.0.7/32 AS2\n192.0.2.0/24 AS64496\n10.1.0.0/16 AS3\n"))))
	return newCollector(Routers{router: "ams"}, 1, t, m)
}

func addrs(texts ...string) (all []netip.Addr) {
	for _, text := range texts {
		all = append(all, netip.MustParseAddr(text))
	}
	return all
}

func TestEachKindOfExportIsCountedByItsRoute(t *testing.T) {
	for name, export := range exports {
		c := testCollector()
		c.take(router, 2055, export(addrs("198.18.0.7", "198.19.0.1", "203.0.113.9", "10.1.2.3")...))
		c.take(router, 2055, export(addrs("192.0.2.1", "198.18.9.1", "10.2.0.1", "224.0.0.1", "169.254.0.1", "127.0.0.1")...))
		c.take(netip.MustParseAddr("127.0.0.2"), 2055, export(addrs("198.51.100.1")...))
		want := map[key]float64{keyFor("198.18.0.0/15"): 20_000, keyFor("203.0.113.0/24"): 10_000, keyFor("10.1.0.0/16"): 10_000}
		if name != "NetFlow 5" {
			c.take(router, 2055, export(addrs("2001:db8:1:2::1")...))
			want[keyFor("2001:db8:1::/48")] = 10_000
		}
		if got := c.traffic.drain()["ams"]; !maps.Equal(got, want) || valueOf(c.metrics.strangers[protocolFlows]) != 1 {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestADatagramThatIsCutShortCountsNothing(t *testing.T) {
	for name, export := range exports {
		c, whole := testCollector(), export(addrs("198.18.0.1", "203.0.113.1")...)
		for size := range whole {
			c.take(router, 2055, whole[:size:size])
		}
		// NetFlow 9 gives no length of its own, so a cut between sets only shows as a shorter datagram.
		if got, refused := c.traffic.drain(), valueOf(c.metrics.of[router].malformed[protocolFlows]); len(got) > 0 || int(refused) < len(whole)-4 {
			t.Errorf("%s: %v of %d cuts are refused, and these are counted: %v", name, refused, len(whole), got)
		}
	}
}

// Given to goflow2 as they are, the first two would take gigabytes.
func TestCountsThatWouldTakeAllMemoryAreRefused(t *testing.T) {
	hollow := slices.Concat(shorts(256, 8001, 1, 1), slices.Repeat(shorts(2, 0), 8000))
	for name, datagram := range map[string][]byte{
		"records in a sample": sflowOf(1<<32-1, addrs("203.0.113.1")),
		"fields of no length": ipfix(set(2, hollow), set(256, make([]byte, 30_000))),
		"a number of 9 bytes": slices.Concat(shorts(9, 2), words(0, 0, 0, 1), set(0, shorts(256, 1, 1, 9)), set(256, make([]byte, 9))),
	} {
		c := testCollector()
		if c.take(router, 2055, datagram); valueOf(c.metrics.of[router].malformed[protocolFlows]) != 1 {
			t.Errorf("%s: it is taken", name)
		}
	}
}

func TestRecordsBeforeTheirTemplateAreNoFault(t *testing.T) {
	c, dsts := testCollector(), addrs("203.0.113.1")
	data := ipfix(set(256, flowRecords(dsts)))
	for _, datagram := range [][]byte{data, ipfix(set(2, template(dsts[0]))), data} {
		c.take(router, 2055, datagram)
	}
	if got := c.traffic.drain()["ams"][keyFor("203.0.113.0/24")]; got != 1000 || valueOf(c.metrics.untemplated) != 1 {
		t.Errorf("%v bytes", got)
	}
}

func FuzzARefusedDatagramCountsNothing(f *testing.F) {
	for _, export := range exports {
		f.Add(export(addrs("198.18.0.1", "203.0.113.1")...))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		c := testCollector()
		c.take(router, 2055, slices.Clip(datagram))
		if got := c.traffic.drain(); len(got) > 0 && valueOf(c.metrics.of[router].taken[protocolFlows]) == 0 {
			t.Errorf("%v", got)
		}
	})
}

// BenchmarkRecords spreads them evenly over a million routes, which is the worst case.
func BenchmarkRecords(b *testing.B) {
	networks := make([]listfile.Network, 1_000_000)
	for i := range networks {
		networks[i] = listfile.Network{Prefix: netip.MustParsePrefix(fmt.Sprintf("%d.%d.%d.0/24", 11+i>>16, i>>8&255, i&255)), ASN: 1}
	}
	for name, export := range exports {
		const perDatagram = 10
		c, datagrams := testCollector(), make([][]byte, 100_000)
		c.traffic.route(networks)
		for i := range datagrams {
			dsts := make([]netip.Addr, perDatagram)
			for j := range dsts {
				dsts[j] = networks[rand.N(len(networks))].Prefix.Addr().Next()
			}
			datagrams[i] = export(dsts...)
		}
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				c.take(router, 2055, datagrams[i%len(datagrams)])
			}
			b.ReportMetric(float64(b.N*perDatagram)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
