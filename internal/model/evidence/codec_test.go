package evidence

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

const noon = clock.Time(1_799_150_400 * time.Second)

var (
	addr      = netip.MustParseAddr
	sameBatch = cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.Addr{}, netip.Prefix{})}
)

func everyField() *Batch {
	v4 := Flow{Src: addr("198.18.0.1"), Dst: addr("10.1.2.1"), SrcPort: 40001, DstPort: 33434, Proto: UDP}
	v6 := Flow{Src: addr("2001:db8::1"), Dst: addr("2001:db8::2"), Proto: ICMP, Class: 46, Size: 1500, Label: 77}
	ms := time.Millisecond
	return &Batch{
		ID: BatchID{Agent: "ams-1", Incarnation: 1 << 63, Seq: 9},
		Hello: &Hello{
			Site: "ams", Addrs: []netip.Addr{v4.Src, v6.Src}, Rate: 667, ReflectPort: 862,
			Weights: []Weight{{netip.PrefixFrom(v4.Dst, 32), 0.75}, {netip.PrefixFrom(v6.Dst, 48), 0.25}},
			Shuns:   []netip.Addr{v4.Dst, v6.Dst}, Pins: true,
		},
		Flows: []FlowDef{{Ref: 7, Agent: "ams-1", Site: "ams", Flow: v4}, {Ref: 1<<32 - 1, Flow: v6, Loose: true}},
		Traces: []Trace{{Flow: 7, Time: noon, Reached: true, Hops: []Hop{
			{TTL: 1, Addr: addr("198.18.0.254"), Flags: Inferred}, {TTL: 2},
			{TTL: 255, Addr: v4.Dst, RTT: 9 * ms, ReplyTTL: 61, Flags: Tunnel | ZeroTTL},
		}}, {Flow: 3, Time: noon}},
		Probes: []Probes{
			{Flow: 7, Time: noon.Add(ms), Sent: 1, RTTs: []time.Duration{ms}},
			{Flow: 0, Time: noon.Add(-time.Hour), Sent: 1},
			{Flow: 7, Time: noon, Sent: 1, OneWay: true, Arrived: 1, RTTs: []time.Duration{0}},
			{Flow: 7, Time: noon, Sent: 1, OneWay: true, Arrived: 1},
			{Flow: 7, Time: noon, Sent: 900, TTL: 4, RTTs: []time.Duration{2 * ms, 3 * ms}},
		},
		Asks:    []Ask{{Addr: addr("100.64.0.1"), Asked: 5, Answered: 4}},
		Retired: []Ref{9, 2}, Impaired: Overrun | 1<<7,
	}
}

// typical is half a second of one agent: flows in random order, RTTs of up to
// 150 ms, and records in the order of their replies.
func typical() *Batch {
	rng := rand.New(rand.NewPCG(1, 2))
	b := &Batch{ID: BatchID{Agent: "site-120-7", Incarnation: rng.Uint64(), Seq: 5000}}
	for i := range 333 {
		rtt := time.Duration(rng.Int64N(int64(150 * time.Millisecond)))
		sent := noon.Add(time.Duration(i)*1500*time.Microsecond - rtt)
		b.Probes = append(b.Probes, Probes{Flow: Ref(rng.IntN(500)), Time: sent, Sent: 1, RTTs: []time.Duration{rtt}})
	}
	return b
}

func TestEveryFieldSurvivesInAReusedBatch(t *testing.T) {
	var got Batch
	for _, before := range []*Batch{typical(), everyField()} {
		for _, b := range []*Batch{before, everyField()} {
			if err := Decode(Append(nil, b), &got); err != nil {
				t.Fatal(err)
			}
		}
		if diff := cmp.Diff(everyField(), &got, sameBatch); diff != "" {
			t.Error(diff)
		}
	}
}

func TestALoneFlowSurvives(t *testing.T) {
	for _, def := range everyField().Flows {
		r := fields.NewReader(AppendFlow(nil, def.Flow))
		if got := ReadFlow(&r); got != def.Flow || r.End() != nil {
			t.Errorf("%v became %v: %v", def.Flow, got, r.End())
		}
	}
}

func TestRTTPrecision(t *testing.T) {
	for rtt := time.Duration(1); rtt <= MaxRTT; rtt += rtt/97 + 1 {
		var e encoder
		e.rtt(rtt)
		d := decoder{Reader: fields.NewReader(e.buf)}
		if got := d.rtt(); got > rtt || rtt-got > max(time.Microsecond, rtt/2000)+time.Microsecond {
			t.Fatalf("%v became %v", rtt, got)
		}
	}
}

func TestTypicalBatchIsSmallAndDecodesWithoutAllocating(t *testing.T) {
	data := Append(nil, typical())
	if size := float64(len(data)) / float64(typical().Results()); size > 6 {
		t.Errorf("%.2f bytes a result", size)
	}
	var b Batch
	if allocs := testing.AllocsPerRun(10, func() { _ = Decode(data, &b) }); allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestBadBatchesNameTheCause(t *testing.T) {
	for want, spoil := range map[string]func(*Batch){
		"agent is missing":        func(b *Batch) { b.ID.Agent = "" },
		"a name's length is 300":  func(b *Batch) { b.ID.Agent = strings.Repeat("a", 300) },
		"control character":       func(b *Batch) { b.Hello.Site = "a\x1b[2J" },
		"a share of 2":            func(b *Batch) { b.Hello.Weights[0].Share = 2 },
		"counts from 1":           func(b *Batch) { b.ID.Seq = 0 },
		"belongs to agent":        func(b *Batch) { b.Flows[0].Agent = "lon-1" },
		"mix IPv4 and IPv6":       func(b *Batch) { b.Flows[0].Flow.Dst = addr("::1") },
		"size is 20":              func(b *Batch) { b.Flows[0].Flow.Size = 20 },
		"must rise by ttl":        func(b *Batch) { b.Traces[0].Hops[1].TTL = 1 },
		"between 1970 and 2200":   func(b *Batch) { b.Probes[0].Time = -noon },
		"2 replies, but sent is":  func(b *Batch) { b.Probes[4].Sent = 1 },
		"sent is 1000001":         func(b *Batch) { b.Probes[4].Sent = MaxSent + 1 },
		"arrived is 2":            func(b *Batch) { b.Probes[3].Arrived = 2 },
		"over an hour":            func(b *Batch) { b.Probes[0].RTTs[0] = 100 * time.Hour },
		"may not speak as":        func(b *Batch) { b.Recorded = true },
		"flow 3 is not defined":   func(b *Batch) { *b = Batch{Recorded: true, Flows: b.Flows[:1], Traces: b.Traces} },
		"a list's length is 2621": func(b *Batch) { b.Retired = make([]Ref, MaxRecords+1) },
	} {
		b := everyField()
		spoil(b)
		if err := Decode(Append(nil, b), new(Batch)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestOnlyTheWholeBatchDecodes(t *testing.T) {
	data := Append(nil, everyField())
	for n := range data {
		if Decode(data[:n], new(Batch)) == nil {
			t.Errorf("accepted the first %d of %d bytes", n, len(data))
		}
	}
	if Decode(append(data, 0), new(Batch)) == nil {
		t.Error("accepted an extra byte")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, everyField()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Batch
		if Decode(data, &first) != nil {
			return
		}
		if err := Decode(Append(nil, &first), &second); err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(first, second, sameBatch); diff != "" {
			t.Fatal(diff)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	data := Append(nil, typical())
	var batch Batch
	for b.Loop() {
		if err := Decode(data, &batch); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(data))/333, "bytes/result")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/333, "ns/result")
}

func TestAHelloThatShunsNobodyStaysAtVersion1(t *testing.T) {
	b, got := everyField(), everyField()
	b.Hello.Shuns, b.Flows[1].Flow.Size, b.Impaired, b.Hello.Pins = nil, 0, 0, false
	encoded := Append(nil, b)
	if err := Decode(encoded, got); err != nil || encoded[0] != 1 {
		t.Fatalf("version %d: %v", encoded[0], err)
	}
	if diff := cmp.Diff(b, got, sameBatch); diff != "" {
		t.Error(diff)
	}
	for n := range encoded {
		if Decode(encoded[:n], got) == nil {
			t.Errorf("its first %d bytes pass for a batch", n)
		}
	}
}
