// Package fuzz_test feeds the engine whatever a node would accept.
package fuzz_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// These meet often, so that one address is a source, a router and a target at once.
var oddAddrs = func() (addrs []netip.Addr) {
	for _, text := range []string{
		"198.18.0.1", "198.18.1.1", "198.18.2.1", "100.64.0.1", "100.64.1.1", "100.64.1.2", "100.64.2.1", "100.64.2.0", "10.1.0.1", "10.1.1.1",
		"0.0.0.0", "255.255.255.255", "127.0.0.1", "224.0.0.1", "192.168.0.1", "::", "::1", "::ffff:100.64.1.1", "::ffff:0.0.0.0", "2001:db8::1", "fe80::1",
	} {
		addrs = append(addrs, netip.MustParseAddr(text))
	}
	return addrs
}()

func oneOf[T any](r *rand.Rand, items ...T) T { return items[r.IntN(len(items))] }

// brokenBatch is what an agent sees of a diamond, one side of which is faulty after a while.
func brokenBatch(r *rand.Rand, agent int, seq uint64, now clock.Time) *evidence.Batch {
	const flows = 12
	src := oddAddrs[agent]
	b := &evidence.Batch{ID: evidence.BatchID{Agent: src.String(), Incarnation: 1, Seq: seq}}
	for ref := range evidence.Ref(flows) {
		dst, side := oddAddrs[8+ref/2%2], oddAddrs[4+ref%2]
		if seq%16 == 1 {
			b.Hello = &evidence.Hello{Site: src.String(), Addrs: []netip.Addr{src}, Rate: 500, ReflectPort: 862}
			b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: evidence.Flow{Src: src, Dst: dst, Proto: evidence.UDP, SrcPort: uint16(ref)}})
			b.Traces = append(b.Traces, evidence.Trace{Flow: ref, Time: now, Reached: true, Hops: []evidence.Hop{
				{TTL: 1, Addr: oddAddrs[3]}, {TTL: 2, Addr: side}, {TTL: 3, Addr: oddAddrs[6+ref%2]}, {TTL: 4, Addr: dst},
			}})
		}
		for ttl := range uint8(4) {
			p := evidence.Probes{Flow: ref, Time: now, Sent: 2, TTL: ttl, RTTs: []time.Duration{time.Millisecond, time.Millisecond}}
			if seq > 12 && ref%2 == 0 && ttl%3 == 0 && r.IntN(2) == 0 {
				p.RTTs = oneOf(r, nil, nil, []time.Duration{time.Second, time.Second})
			}
			b.Probes = append(b.Probes, p)
		}
	}
	return b
}

// spoil adds one oddity that no honest agent would send.
func spoil(r *rand.Rand, b *evidence.Batch, now clock.Time) {
	addr := func() netip.Addr { return oneOf(r, oddAddrs...) }
	ref := oneOf(r, evidence.Ref(r.IntN(16)), evidence.Ref(r.IntN(16)), ^evidence.Ref(r.IntN(2)))
	when := oneOf(r, now, now, now, now.Add(-20*time.Second), now.Add(4*time.Second), 0, evidence.MaxTime-clock.Time(time.Second))
	rtt := oneOf(r, 0, time.Millisecond, time.Second, evidence.MaxRTT)
	switch r.IntN(12) {
	case 0, 1:
		flow := evidence.Flow{Src: addr(), Dst: addr(), Proto: oneOf(r, evidence.UDP, evidence.TCP, evidence.ICMP), DstPort: oneOf[uint16](r, 0, 862)}
		b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: oneOf(r, flow, flow.Mirror()), Loose: r.IntN(8) == 0})
	case 2, 3, 4:
		t, step := evidence.Trace{Flow: ref, Time: when}, oneOf(r, 1, 1, 2, 100)
		for ttl, n := 1+r.IntN(step), oneOf(r, 0, 1, 2, 4, 6, evidence.MaxHops); len(t.Hops) < n && ttl < 256; ttl += 1 + r.IntN(step) {
			t.Hops = append(t.Hops, evidence.Hop{
				TTL: uint8(ttl), Addr: oneOf(r, addr(), addr(), netip.Addr{}), RTT: rtt, ReplyTTL: uint8(r.Uint32()), Flags: evidence.HopFlags(r.IntN(32) & r.IntN(32) & r.IntN(32)),
			})
		}
		t.Reached = len(t.Hops) > 0 && r.IntN(2) == 0
		b.Traces = append(b.Traces, t)
	case 5, 6, 7:
		p := evidence.Probes{Flow: ref, Time: when, Sent: oneOf[uint32](r, 1, 5, 300, evidence.MaxSent), TTL: oneOf[uint8](r, 0, 0, 2, 64, 255), OneWay: r.IntN(2) == 0}
		p.Arrived = r.Uint32N(p.Sent + 1)
		p.RTTs = slices.Repeat([]time.Duration{rtt}, r.IntN(min(int(p.Arrived), 300)+1))
		b.Probes = append(b.Probes, p)
	case 8:
		b.Asks = append(b.Asks, evidence.Ask{Addr: addr(), Asked: r.Uint32() >> r.IntN(33), Answered: r.Uint32() >> r.IntN(33)})
	case 9:
		b.Retired = append(b.Retired, ref)
	case 10:
		b.Hello = &evidence.Hello{Site: addr().String(), Addrs: []netip.Addr{addr(), addr()}[:r.IntN(3)], Rate: oneOf(r, 0, 1e-300, 100, 1e300), ReflectPort: uint16(r.IntN(2))}
		b.Hello.Weights = []evidence.Weight{{Prefix: netip.PrefixFrom(addr(), r.IntN(33)), Share: oneOf(r, 0, 1e-300, 1)}}[:r.IntN(2)]
	case 11:
		b.ID.Incarnation = r.Uint64N(3)
	}
}

// asFile turns an agent's batch into part of a recording.
func asFile(b *evidence.Batch) {
	for i := range b.Flows {
		b.Flows[i].Agent, b.Flows[i].Site = b.ID.Agent, b.ID.Agent
	}
	b.ID, b.Hello, b.Recorded = evidence.BatchID{}, nil, true
}

var epoch = clock.FromSeconds(1.8e9)

// twins fail the test at any crash that an engine would otherwise outlive, and if they come to differ.
type twins struct {
	*testing.T
	engines [2]*engine.Engine
}

func (n *twins) check(err error) {
	if err != nil {
		n.Helper()
		n.Fatal(err)
	}
}

func (n *twins) send(data []byte) {
	b := new(evidence.Batch)
	if evidence.Decode(data, b) != nil {
		return
	}
	for _, e := range n.engines {
		_, err := e.AddEncoded(data, 0)
		n.check(err)
		_, err = plan.Decode(plan.Append(nil, e.Plan(b.ID.Agent, b.ID.Incarnation, plan.Versions{})))
		n.check(err)
	}
}

// cut compares the answers as JSON, which is how the log holds them, so a NaN fails too.
func (n *twins) cut(now clock.Time) {
	var said [2][]byte
	for i, e := range n.engines {
		answer, err := e.TryCut(now)
		n.check(err)
		said[i], err = json.Marshal(answer)
		n.check(err)
	}
	if !bytes.Equal(said[0], said[1]) {
		n.Fatalf("the twins differ:\n%s\n%s", said[0], said[1])
	}
}

func (n *twins) restartOne() {
	var file bytes.Buffer
	n.check(n.engines[1].Snapshot().Write(&file))
	n.engines[1] = engine.New(engine.Config{})
	n.check(n.engines[1].Restore(&file))
}

// The seed spoils batches field by field while a fault is being investigated, and the bytes are one more batch.
func FuzzBatchesThroughTheEngine(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(seed, evidence.Append(nil, brokenBatch(rand.New(rand.NewPCG(seed, 0)), 0, 17, epoch.Add(8*time.Second))))
	}
	f.Add(uint64(904), []byte{}) // An onset in the last two seconds.
	// A flow with no hops is in the evidence over a restore.
	f.Add(uint64(100400), evidence.Append(nil, brokenBatch(rand.New(rand.NewPCG(100400, 0)), 0, 17, epoch.Add(8*time.Second))))
	f.Fuzz(func(t *testing.T, seed uint64, raw []byte) {
		// A run takes under a second. A search that never ends would stop every replay of the log.
		defer time.AfterFunc(time.Minute, func() { debug.SetTraceback("all"); panic(fmt.Sprint("seed ", seed, " stalls the engine")) }).Stop()
		r, n := rand.New(rand.NewPCG(seed, 1)), twins{T: t}
		for i := range n.engines {
			n.engines[i] = engine.New(engine.Config{})
			n.engines[i].SetTargets([]plan.Target{
				{Prefix: netip.MustParsePrefix("10.1.0.0/24"), Weight: 1}, {Prefix: netip.MustParsePrefix("2001:db8::/48"), Weight: 1},
			})
		}
		now, oddities := epoch, oneOf(r, 2, 4, 16)
		for seq := uint64(1); seq <= 64; seq++ {
			if now = now.Add(500 * time.Millisecond); r.IntN(64) == 0 {
				now = now.Add(oneOf(r, time.Minute, time.Hour, 48*time.Hour))
			}
			if seq == 17 {
				n.send(raw)
			}
			for agent := range 3 {
				b := brokenBatch(r, agent, seq, now)
				for range r.IntN(oddities) {
					spoil(r, b, now)
				}
				if len(b.Flows) > 1 && r.IntN(8) == 0 {
					asFile(b)
				}
				if b.Validate() == nil {
					n.send(evidence.Append(nil, b))
				}
			}
			if n.cut(now); seq == seed%32+16 {
				n.restartOne()
			}
		}
	})
}
