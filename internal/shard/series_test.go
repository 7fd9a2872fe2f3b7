package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/series"
)

// summing is a shard with one agent, and all that its blocks have held.
type summing struct {
	testing.TB
	*Shard
	now   clock.Time
	seq   uint64
	cells map[series.Key]map[series.Slot]series.Cell
}

// In its lists, N.0.0.0/8 is AS N.
func newSumming(t testing.TB) *summing {
	var networks []listfile.Network
	for asn := range byte(99) {
		networks = append(networks, listfile.Network{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{asn + 1}), 8), ASN: uint32(asn + 1)})
	}
	config := Config{Index: Of("ams"), Series: true}
	return &summing{TB: t, Shard: New(config, Lists{}.WithNetworks(networks)), now: clock.FromSeconds(1.8e9), cells: map[series.Key]map[series.Slot]series.Cell{}}
}

func (s *summing) send(agent string, b evidence.Batch) {
	s.seq++
	b.ID, b.Hello = evidence.BatchID{Agent: agent, Incarnation: 1, Seq: s.seq}, &evidence.Hello{Site: "ams", Rate: 1000}
	s.Add(&b, 0, 1<<s.config.Index)
}

func (s *summing) wait(seconds int) {
	for range seconds {
		s.now = s.now.Add(time.Second)
		_, block := s.CutSeries(s.now)
		s.Logged(s.now)
		if err := series.ReadBlocks(block, func(slot series.Slot, row series.Row) {
			if s.cells[row.Key] == nil {
				s.cells[row.Key] = map[series.Slot]series.Cell{}
			}
			row.Add(s.cells[row.Key][slot])
			s.cells[row.Key][slot] = row.Cell
		}); err != nil {
			s.Fatal(err)
		}
	}
}

func (s *summing) restore() {
	var file bytes.Buffer
	if err := s.Snapshot().Write(&file); err != nil {
		s.Fatal(err)
	}
	saved, err := Read(&file)
	if err != nil {
		s.Fatal(err)
	}
	s.Shard = saved.Start(s.config, s.lists)
}

func summedFlow(ref int, dst netip.Addr) evidence.FlowDef {
	return evidence.FlowDef{Ref: evidence.Ref(ref), Flow: evidence.Flow{Src: netip.MustParseAddr("1.0.0.9"), Dst: dst, Proto: evidence.UDP, SrcPort: uint16(ref)}}
}

var summedTarget = netip.MustParseAddr("9.0.9.9")

// trace reads a hop as AS.HOST, * as silence, and a last ! as not reaching the target.
func (s *summing) trace(ref int, path string) evidence.Batch {
	t := evidence.Trace{Flow: evidence.Ref(ref), Time: s.now, Reached: !strings.HasSuffix(path, "!")}
	for i, word := range strings.Fields(strings.TrimSuffix(path, "!")) {
		addr, _ := netip.ParseAddr(strings.Replace(word, ".", ".0.0.", 1))
		t.Hops = append(t.Hops, evidence.Hop{TTL: uint8(i + 1), Addr: addr, RTT: time.Millisecond})
	}
	if t.Reached {
		t.Hops = append(t.Hops, evidence.Hop{TTL: uint8(len(t.Hops) + 1), Addr: summedTarget, RTT: time.Millisecond})
	}
	return evidence.Batch{Flows: []evidence.FlowDef{summedFlow(ref, summedTarget)}, Traces: []evidence.Trace{t}}
}

func TestEachProbeIsSummedOnceUnderItsTimeAndPath(t *testing.T) {
	for seed := range uint64(6) {
		s, random, wide := newSumming(t), rand.New(rand.NewPCG(seed, 0)), seed == 0
		first := s.trace(0, "1.1 2.1 9.1")
		for ref := 1; wide && ref < 9000; ref++ {
			first.Flows = append(first.Flows, summedFlow(ref, summedTarget))
		}
		s.send("a", first)
		s.wait(15)
		began, moved, want := s.now, s.now.Add(95*time.Second), map[series.Key]map[series.Slot]series.Cell{}
		for range 200 {
			if s.now == moved {
				s.send("a", s.trace(0, "1.1 3.1 9.1"))
			}
			for _, at := range []clock.Time{s.now, began + clock.Time(random.Int64N(int64(s.now-began)+1))} {
				replies, transit := 1+random.IntN(10), uint32(2+min(at/moved, 1))
				s.send("a", evidence.Batch{Probes: []evidence.Probes{
					{Time: at, Sent: 10, RTTs: slices.Repeat([]time.Duration{8 * time.Millisecond}, replies)}, {Time: at, Sent: 7, TTL: 2},
				}})
				link := series.LinkKey(netip.MustParseAddr("1.0.0.1"), netip.AddrFrom4([4]byte{byte(transit), 0, 0, 1}))
				for _, key := range []series.Key{link, series.Network.Of(transit), series.SiteKey("ams"), series.PrefixKey(netip.PrefixFrom(summedTarget, 24))} {
					if want[key] == nil {
						want[key] = map[series.Slot]series.Cell{}
					}
					cell := want[key][series.SlotOf(at, wide)]
					cell.Add(series.Cell{Sent: 10, Lost: uint64(10 - replies), RTT: int64(8000 * replies)})
					want[key][series.SlotOf(at, wide)] = cell
				}
			}
			if s.wait(1); random.IntN(20) == 0 {
				s.restore()
			}
		}
		s.wait(110)
		for key := range want {
			if got := s.cells[key]; fmt.Sprint(got) != fmt.Sprint(want[key]) {
				t.Fatalf("seed %d, %q:\n got %v\nwant %v", seed, key, got, want[key])
			}
		}
	}
}

func TestAFlowThatMovesDoesNotSpeakAloneForItsSlot(t *testing.T) {
	s := newSumming(t)
	s.send("a", s.trace(0, "1.1 2.1 9.1"))
	s.wait(10)
	s.send("a", evidence.Batch{Probes: []evidence.Probes{{Time: s.now, Sent: 2, RTTs: []time.Duration{time.Millisecond}}}})
	s.wait(1)
	s.send("a", s.trace(0, "1.1 2.2 9.1"))
	if s.wait(8); len(s.cells) > 0 {
		t.Errorf("before the slot is over, the series have %v", s.cells)
	}
	if s.wait(4); len(s.cells[series.SiteKey("ams")]) != 1 {
		t.Errorf("after it they have %v", s.cells)
	}
}

func TestOnlyAnotherASPathIsARouteChange(t *testing.T) {
	for name, c := range map[string]struct{ before, after, want string }{
		"another transit":                 {"1.1 2.1 9.1", "1.1 3.1 4.1 9.1", "[1 2 9]>[1 3 4 9]"},
		"beside silence":                  {"1.1 * 2.1 4.1 9.1", "1.1 * 2.1 5.1 9.1", "[1 2 4 9]>[1 2 5 9]"},
		"two flows tell of it once":       {"1.1 2.1 9.1, 1.1 2.2 9.1", "1.1 3.1 9.1, 1.1 3.2 9.1", "[1 2 9]>[1 3 9]"},
		"another router":                  {"1.1 2.1 9.1", "1.1 2.2 2.3 9.1", ""},
		"a network that silence may hide": {"1.1 2.1 3.1 9.1", "1.1 * 3.2 9.1", ""},
		"a trace that stops short":        {"1.1 2.1 3.1 4.1 9.1", "1.1 2.2!", ""},
		"silence within the last network": {"1.1 9.1 2.1 9.2", "1.1 9.3 * 9.2", ""},
		"a rehash between paths in use":   {"1.1 2.1 9.1, 1.1 3.1 9.1", "1.1 3.1 9.1", ""},
	} {
		s := newSumming(t)
		for _, paths := range []string{c.before, c.after} {
			for ref, path := range strings.Split(paths, ",") {
				s.send("a", s.trace(ref, path))
			}
			s.wait(40)
		}
		var got string
		for key := range s.cells {
			if change := key.RouteChange(); change.Site == "ams" && change.Prefix.Contains(summedTarget) {
				got += fmt.Sprint(change.Before, ">", change.After)
			}
		}
		if got != c.want {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestAPrefixHasTheSeriesOfTheAddressThatItIsProbedAt(t *testing.T) {
	p, addr := netip.MustParsePrefix, netip.MustParseAddr("10.1.0.1")
	lists := Lists{}.WithTargets([]plan.Target{{Prefix: p("10.1.0.0/20"), Addr: addr, Weight: 2}, {Prefix: p("10.2.0.0/24"), Addr: addr, Weight: 1}})
	for asked, want := range map[string]string{"10.1.3.3/32": "10.1.0.0/20", "10.2.0.0/24": "10.1.0.0/20", "10.0.0.0/8": "10.0.0.0/8", "10.3.0.1/32": "10.3.0.0/24"} {
		if got := lists.SeriesFor(p(asked)); got != p(want) {
			t.Errorf("%s has the series of %v", asked, got)
		}
	}
}

func (s *summing) mapFleet(random *rand.Rand, agents, perAgent int) {
	for agent := range agents {
		var batch evidence.Batch
		for ref := range perAgent {
			n, router := random.IntN(200_000), agent%15
			trace := evidence.Trace{Flow: evidence.Ref(ref), Time: s.now}
			for ttl := range 12 {
				router = (router*31 + random.IntN(5)) % 1600
				trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(ttl + 1), Addr: netip.AddrFrom4([4]byte{byte(20 + ttl/4*20 + router%20), byte(ttl), byte(router >> 8), byte(router)})})
			}
			batch.Flows, batch.Traces = append(batch.Flows, summedFlow(ref, netip.AddrFrom4([4]byte{byte(11 + n>>16), byte(n >> 8), byte(n), 1}))), append(batch.Traces, trace)
		}
		s.seq = 0
		s.send(fmt.Sprint(agent), batch)
	}
}

// One of Kestrel's shards has about 115,000 flows, each with a result a second. An iteration is a minute.
func BenchmarkSeriesOfAKestrelShard(b *testing.B) {
	const agents, perAgent, cuts = 192, 600, 240
	for _, on := range []bool{false, true} {
		b.Run(fmt.Sprint("series=", on), func(b *testing.B) {
			s, random := newSumming(b), rand.New(rand.NewPCG(1, 0))
			s.config.Series = on
			s.restore()
			s.mapFleet(random, agents, perAgent)
			var logged int
			var took []time.Duration
			minute := func() {
				for range cuts {
					seq := s.seq
					for agent := range agents {
						var batch evidence.Batch
						for ref := int(seq % 4); ref < perAgent; ref += 4 {
							rtt := 50*time.Millisecond + time.Duration(random.IntN(1e6))
							batch.Probes = append(batch.Probes, evidence.Probes{Flow: evidence.Ref(ref * 77 % perAgent), Time: s.now, Sent: 1, RTTs: []time.Duration{rtt}})
						}
						s.seq = seq
						s.send(fmt.Sprint(agent), batch)
					}
					s.now = s.now.Add(time.Minute / cuts)
					began := time.Now()
					_, block := s.CutSeries(s.now)
					s.Logged(s.now)
					logged, took = logged+len(block), append(took, time.Since(began))
				}
			}
			minute()
			minute()
			for logged, took = 0, nil; b.Loop(); {
				minute()
			}
			slices.Sort(took)
			b.ReportMetric(float64(logged/b.N), "B/minute")
			b.ReportMetric(float64(len(s.topo.Links)), "links")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-cut-ms")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-cut-ms")
		})
	}
}
