package emu

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// replies sends a packet, and returns what reaches any agent once its checksums are checked.
func replies(t *testing.T, n *Network, probe []byte) (got []packet.Packet, accepted bool) {
	t.Helper()
	accepted = n.Send(start, probe, func(_ clock.Time, b []byte) {
		var p packet.Packet
		if err := p.Parse(slices.Clone(b)); err != nil || !p.Verify() {
			t.Errorf("damaged packet %x: %v", b, err)
		}
		got = append(got, p)
	})
	return got, accepted
}

func TestDamagedPacketsAreRefused(t *testing.T) {
	n, f := build(t), flowTo("10.9.0.1", evidence.TCP)
	probe := packet.AppendProbe(nil, &f, 64, 9)
	for i := range probe {
		damaged := slices.Clone(probe)
		damaged[i] ^= 0x10
		for _, bad := range [][]byte{damaged, probe[:i]} {
			if got, accepted := replies(t, n, bad); accepted || got != nil {
				t.Errorf("%x was carried", bad)
			}
		}
	}
	f.Src = addr("10.9.0.1")
	if _, accepted := replies(t, n, packet.AppendProbe(nil, &f, 64, 9)); accepted {
		t.Error("a packet from no agent was carried")
	}
}

func TestErrorsQuoteThePacketAsTheRouterSawIt(t *testing.T) {
	for name, c := range map[string]struct {
		edits      []string
		copies     int
		ttl        uint8
		translated bool
	}{
		"plain":     {nil, 1, 1, false},
		"zero ttl":  {[]string{"m", "forward_zero_ttl: true"}, 1, 0, false},
		"duplicate": {[]string{"m", "duplicate_replies: 1"}, 2, 1, false},
		"nat":       {[]string{"near", "nat: 10.6.0.1"}, 1, 1, true},
	} {
		f := flowTo("10.9.0.1", evidence.UDP)
		got, _ := replies(t, build(t, c.edits...), packet.AppendProbe(nil, &f, 2, 9))
		var quote packet.Packet
		if len(got) != c.copies || got[0].Kind != packet.TimeExceeded || quote.ParseQuote(got[0].Payload) != nil {
			t.Fatalf("%s: got %+v", name, got)
		}
		if quote.Flow != f || quote.TTL != c.ttl || quote.SpareID() != 9 || (quote.ProbeID() != 9) != c.translated {
			t.Errorf("%s: the quote is %+v", name, quote)
		}
	}
}

func TestAFarAgentSeesTheNATsAddress(t *testing.T) {
	f := flowTo("10.2.0.1", evidence.UDP)
	got, _ := replies(t, build(t, "near", "nat: 10.6.0.1"), packet.AppendProbe(nil, &f, 64, 9))
	if len(got) != 1 || got[0].Flow.Src != addr("10.6.0.1") || got[0].TTL != 61 {
		t.Errorf("got %+v", got)
	}
}

func TestAskersShareABucketAndHaveTheirOwn(t *testing.T) {
	for fields, want := range map[string][2]int{
		"icmp_rate: 1, icmp_burst: 7": {7, 0},
		"asker_rate: 1":               {6, 6},
	} {
		w, f := build(t, "m", fields).Walker(), flowTo("10.9.0.1", evidence.UDP)
		var got [2]int
		for i := range 40 {
			if f.Src = addr(fmt.Sprint("10.1.0.", 1+i/20)); w.Probe(start, f, 2).From.IsValid() {
				got[i/20]++
			}
		}
		if got != want {
			t.Errorf("%s: answered %v, want %v", fields, got, want)
		}
	}
}

func TestBucketIsATokenBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, burst := range []int64{1, 50, 64, 300} {
		const tokenEvery = time.Second / 128
		b, tokens, made, now := newBucket(128, float64(burst)), burst, int64(0), time.Duration(0)
		for i := range 100_000 {
			if now += time.Duration(random.Int64N(int64(tokenEvery))); random.IntN(700) == 0 {
				now += time.Duration(random.Int64N(int64(9 * time.Second)))
			}
			tokens, made = min(tokens+int64(now/tokenEvery)-made, burst), int64(now/tokenEvery)
			if got := b.take(now) != none; got != (tokens > 0) {
				t.Fatalf("burst %d, packet %d: granted is %v with %d tokens", burst, i, got, tokens)
			}
			tokens = max(tokens-1, 0)
		}
	}
}

func TestNearAndFarAskersAreTreatedAlike(t *testing.T) {
	for name, c := range map[string]struct {
		edits []string
		rate  float64
		want  float64
	}{
		"under the limit": {[]string{"m", "icmp_rate: 1000"}, 450, 1},
		"among strangers": {[]string{"m", "icmp_rate: 100", "events", "{kind: icmp_load, router: m, rate: 400}"}, 3.3, 0.25},
	} {
		v := build(t, c.edits...).routers[1].voice
		const count = 3000
		var got [2]float64
		for i := range count {
			// The far packet is walked first, though it arrives 200 ms later.
			for who, ahead := range []float64{0.2, 0} {
				if v.grants(second(float64(i)/c.rate+ahead).Sub(start), addr("10.1.0.1")) {
					got[who]++
				}
			}
		}
		if low, high := min(got[0], got[1])/count, max(got[0], got[1])/count; low < c.want-0.03 || high > c.want+0.03 {
			t.Errorf("%s: %v of %d answered, want a share of %v", name, got, count, c.want)
		}
	}
}

func TestParallelRunsRepeat(t *testing.T) {
	run := func(walkerCount int) []string {
		n := build(t, "m", "icmp_rate: 100", "sm", "loss: 0.1, jitter_ms: 5", "target", "reply_rate: 200")
		var mu sync.Mutex
		var log []string
		deliver := func(at clock.Time, b []byte) {
			mu.Lock()
			defer mu.Unlock()
			log = append(log, fmt.Sprintf("%d %x", at, b))
		}
		var walkers []*Walker
		var group sync.WaitGroup
		for first := range walkerCount {
			w := n.Walker()
			w.HoldLimited()
			walkers = append(walkers, w)
			group.Go(func() {
				for i, f := first, flowTo("10.9.0.1", evidence.TCP); i < 4000; i += walkerCount {
					w.Queue(Owner, second(float64(i)/4000), packet.AppendProbe(nil, &f, uint8(1+i%4), uint16(1+i)), deliver)
				}
				w.Flush()
			})
		}
		group.Wait()
		n.Settle(walkers, 4)
		for _, w := range walkers {
			group.Go(func() { w.AnswerHeld(deliver) })
		}
		group.Wait()
		slices.SortFunc(log, cmp.Compare)
		return log
	}
	// The gateway answers 1,000, d about 900, and the buckets about 150 and 250.
	if one, many := run(1), run(7); !slices.Equal(one, many) || len(one) < 2250 || len(one) > 2350 {
		t.Errorf("one walker delivers %d packets and seven deliver %d, or they differ", len(one), len(many))
	}
}

func FuzzSendDeliversOnlySoundPackets(f *testing.F) {
	n := build(f, "near", "nat: 10.6.0.1")
	for _, dst := range []string{"10.9.0.1", "fd09::1", "10.2.0.1", "10.6.0.1"} {
		for _, proto := range []evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP} {
			flow := flowTo(dst, proto)
			f.Add(packet.AppendProbe(nil, &flow, 64, 9), uint8(2))
		}
	}
	f.Fuzz(func(t *testing.T, probe []byte, ttl uint8) {
		// Mending the checksums lets changed packets get past the first router.
		var p packet.Packet
		if probe = slices.Clone(probe); p.Parse(probe) == nil {
			packet.SetTTL(probe, ttl)
			p.SetSource(flowTo(p.Flow.Dst.String(), p.Flow.Proto).Src, p.Flow.SrcPort)
		}
		replies(t, n, probe)
	})
}

// A far agent's reply leaves from its NAT's address, and so can meet another agent's binding.
func TestAReplyThatANATMisdeliversIsNotAnswered(t *testing.T) {
	sc, err := scenario.Parse("nats.yaml", []byte(`
duration_s: 10
routers: [{id: s}, {id: d}]
links: [{id: sd, a: s, b: d, a_addr: 10.0.0.0, b_addr: 10.0.0.1}]
sites:
- {id: near, router: s, gateway: 10.1.0.254, agents: [10.1.0.1, 10.1.0.2], nat: 10.6.0.1}
- {id: far, router: d, gateway: 10.2.0.254, agents: [10.2.0.1], nat: 10.6.0.2}
`))
	if err != nil {
		t.Fatal(err)
	}
	n, f := New(sc, start), flowTo("10.2.0.1", evidence.UDP)
	near := n.agents[0].nat
	port := near.bind(&f)
	near.bindings[endpointOf(addr("10.6.0.2"), port)] = endpointOf(addr("10.1.0.2"), 8620)
	done := make(chan Outcome)
	go func() { done <- n.Walker().Probe(start, f, 0) }()
	select {
	case got := <-done:
		if !got.Arrived || got.Reached {
			t.Errorf("got %+v", got)
		}
	case <-time.After(time.Minute):
		t.Error("two agents answer each other without end")
	}
}
