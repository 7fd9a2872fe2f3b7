package emu

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// diamond is s, in, four branches, mid, a and out. Every router gets the same fields.
// Link i is in-w(i), and link 4+i is w(i)-mid, with mid at 10.0.(4+i).1.
func diamond(t *testing.T, fields string) (*scenario.Scenario, *Network) {
	t.Helper()
	text := "duration_s: 100\nrouters:\n"
	for id := range strings.FieldsSeq("s in w0 w1 w2 w3 mid a out") {
		text += fmt.Sprintf("- {id: %s, %s}\n", id, fields)
	}
	text += "links:\n"
	for i, id := range strings.Fields("in-w0 in-w1 in-w2 in-w3 w0-mid w1-mid w2-mid w3-mid s-in mid-a a-out") {
		a, b, _ := strings.Cut(id, "-")
		text += fmt.Sprintf("- {id: %s, a: %s, b: %s, a_addr: 10.0.%d.0, b_addr: 10.0.%[4]d.1}\n", id, a, b, i)
	}
	text += "sites: [{id: near, router: s, gateway: 10.1.0.254, agents: [10.1.0.1]}]\nprefixes: [{prefix: 10.9.0.0/24, router: out}]"
	sc, err := scenario.Parse("diamond.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return sc, New(sc, start)
}

func TestWaysOutAndBack(t *testing.T) {
	for _, c := range []struct {
		fields string
		proto  evidence.Proto
		// These count distinct branches out, and pairs of a branch out and one back.
		out, pairs int
	}{
		{"", evidence.TCP, 4, 16},
		{"hash_seed: 7", evidence.TCP, 4, 16},
		{"symmetric_hash: true", evidence.TCP, 4, 16},
		{"symmetric_hash: true, hash_seed: 7", evidence.TCP, 4, 4},
		{"symmetric_hash: true, hash_seed: 7", evidence.ICMP, 4, 4},
		{"echo_by_address: true", evidence.ICMP, 1, 1},
		{"echo_by_address: true", evidence.TCP, 4, 16},
	} {
		_, n := diamond(t, c.fields)
		out, pairs := map[Step]bool{}, map[[2]Step]bool{}
		for f := flowTo("10.9.0.1", c.proto); f.SrcPort < 40400; f.SrcPort++ {
			a := n.Answer(start, f, 0)
			out[a.Out[1]], pairs[[2]Step{a.Out[1], a.Back[2]}] = true, true
		}
		if len(out) != c.out || len(pairs) != c.pairs {
			t.Errorf("%+v: got %d branches and %d pairs", c, len(out), len(pairs))
		}
	}
}

func TestEgressAnswersFromTheLinkThatTheReplyTakes(t *testing.T) {
	sc, _ := diamond(t, "reply_from: egress")
	sc.Events = []scenario.Event{{AtS: 10, Kind: scenario.LinkLoss, Link: "w2-mid", From: "mid", Loss: 1}}
	w, elsewhere := New(sc, start).Walker(), 0
	for f := flowTo("10.9.0.1", evidence.TCP); f.SrcPort < 40400; f.SrcPort++ {
		from := w.Probe(start, f, 4).From
		if lost := !w.Probe(second(11), f, 4).From.IsValid(); lost != (from == addr("10.0.6.1")) {
			t.Fatalf("a reply from %s: lost is %v", from, lost)
		}
		if path, _ := w.net.Path(start, f, nil); from != sc.Links[path[2].Link].BAddr {
			elsewhere++
		}
	}
	if elsewhere < 260 || elsewhere > 340 {
		t.Errorf("%d of 400 replies are not from the link in, want 300", elsewhere)
	}
}

// Each link's delay is a power of two, so a round trip's time tells its links.
func TestAnswerAgreesWithPackets(t *testing.T) {
	for name, edit := range map[string]func(*scenario.Scenario){
		"egress":     func(*scenario.Scenario) {},
		"nat":        func(sc *scenario.Scenario) { sc.Sites[0].NAT = addr("10.6.0.1") },
		"firewall":   func(sc *scenario.Scenario) { sc.Sites[0].ResetPorts = []uint16{33434} },
		"prohibited": func(sc *scenario.Scenario) { sc.Prefixes[0].Answers = scenario.Prohibited },
		"ping only":  func(sc *scenario.Scenario) { sc.Prefixes[0].Answers = scenario.Echo },
		"hidden":     func(sc *scenario.Scenario) { sc.Routers[2].Tunnel, sc.Routers[3].Silent = true, true },
		"mpls": func(sc *scenario.Scenario) {
			sc.Sites[0].NAT = addr("10.6.0.1")
			for i := 1; i < 6; i++ {
				sc.Routers[i].LabelSwitched, sc.Routers[i].SymmetricHash = true, true
			}
		},
	} {
		sc, _ := diamond(t, "reply_from: egress")
		for i := range sc.Links {
			sc.Links[i].DelayMs = float64(int(1) << i)
		}
		edit(sc)
		w := New(sc, start).Walker()
		for i := range 720 {
			f, ttl := flowTo("10.9.0.1", []evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP}[i%3]), uint8(i/3%8)
			f.SrcPort += uint16(i)
			got, want, ms := w.Probe(start, f, ttl), w.net.Answer(start, f, ttl), 0.0
			for _, step := range slices.Concat(want.Out, want.Back) {
				ms += sc.Links[step.Link].DelayMs
			}
			if got.From != want.From || got.Reached != want.Reached || got.From.IsValid() && got.RTT != scenario.Millis(ms) {
				t.Fatalf("%s, %v at TTL %d: packets give %+v, and Answer %+v", name, f, ttl, got, want)
			}
		}
	}
}

func TestLabelSwitchedRepliesRideToTheTunnelsEnd(t *testing.T) {
	sc, _ := diamond(t, "")
	sc.Routers[6].LabelSwitched, sc.Routers[7].LabelSwitched = true, true
	sc.Links[10].DelayMs = 20
	n, f := New(sc, start), flowTo("10.9.0.1", evidence.UDP)
	var got []int64
	for ttl := uint8(3); ttl <= 6; ttl++ {
		got = append(got, n.Walker().Probe(start, f, ttl).RTT.Milliseconds())
	}
	if !slices.Equal(got, []int64{4, 48, 48, 48}) {
		t.Errorf("hops 3 to 6 take %v ms", got)
	}
	var ext packet.Extensions
	if reply, _ := replies(t, n, packet.AppendProbe(nil, &f, 4, 9)); !reply[0].Extensions(&ext) || ext.LabelCount != 1 {
		t.Errorf("the reply has %+v", ext)
	}
	// With a walker for each router, the reply is handed on at every link.
	h := &handOver{}
	for i := range sc.Routers {
		hosted := make([]bool, len(sc.Routers))
		hosted[i] = true
		h.walkers = append(h.walkers, n.Share(hosted, h))
	}
	h.walkers[0].Enter(Owner, start, packet.AppendProbe(nil, &f, 4, 9))
	for h.walkers[0].Flush(); len(h.todo) > 0; h.todo = h.todo[1:] {
		h.todo[0]()
	}
	if h.at != second(0.048) {
		t.Errorf("between walkers it takes %v", h.at.Sub(start))
	}
}

type handOver struct {
	walkers []*Walker
	todo    []func()
	at      clock.Time
}

func (h *handOver) Deliver(_ int, at clock.Time, _ []byte) { h.at = at }

func (h *handOver) Forward(router int, f Flight, b []byte) {
	b = slices.Clone(b)
	h.todo = append(h.todo, func() {
		h.walkers[router].Resume(f, b)
		h.walkers[router].Flush()
	})
}

func describe(p *packet.Packet) string {
	if p.Kind == packet.Segment {
		return map[uint8]string{packet.SYN | packet.ACK: "syn-ack", packet.RST | packet.ACK: "reset", packet.ACK: "ack"}[p.TCPFlags]
	}
	return fmt.Sprintf("icmp %d/%d", p.Raw[20], p.Raw[21])
}

func TestWhatTargetsAnswer(t *testing.T) {
	// The probes are an echo, a datagram, and SYNs to ports 33434 and 443.
	for _, c := range []struct{ site, target, want string }{
		{"", "", "icmp 0/0,icmp 3/3,reset,reset"},
		{"", "answers: []", ",,,"},
		{"", "answers: [echo]", "icmp 0/0,,,"},
		{"", "answers: [udp, listen]", ",icmp 3/3,,syn-ack"},
		{"", "answers: [tcp, listen]", ",,reset,syn-ack"},
		{"nat: 10.6.0.1", "answers: [listen, prohibited]", "icmp 3/13,icmp 3/13,icmp 3/13,syn-ack"},
		{"reset_ports: [33434]", "answers: [listen]", ",,reset,syn-ack"},
	} {
		n, got := build(t, "near", c.site, "target", c.target), make([]string, 4)
		for i, proto := range []evidence.Proto{evidence.ICMP, evidence.UDP, evidence.TCP, evidence.TCP} {
			f := flowTo("10.9.0.1", proto)
			if i == 3 {
				f.DstPort = 443
			}
			if reply, _ := replies(t, n, packet.AppendProbe(nil, &f, 64, 9)); len(reply) == 1 && reply[0].Flow.Src == f.Dst {
				got[i] = describe(&reply[0])
			}
		}
		if strings.Join(got, ",") != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestListener(t *testing.T) {
	// A round trip takes 15 ms, of which the way out takes 3. A time's sign makes a reset of the SYN before.
	const lostReply = "{kind: link_loss, link: dk, loss: 1, until_s: 2}"
	for name, c := range map[string]struct {
		events string
		ms     []int
		want   string
		open   int
	}{
		"apart":        {"", []int{0, 16}, "15 syn-ack, 31 syn-ack", 0},
		"too close":    {"", []int{0, 5, 10, 16}, "15 syn-ack, 20 ack, 31 syn-ack", 0},
		"reset at one": {"", []int{0, -1, 5}, "15 syn-ack, 20 syn-ack", 0},
		"reply lost":   {lostReply, []int{0}, "3015 syn-ack", 0},
		"reset early":  {lostReply, []int{0, -1}, "", 0},
		"never reset":  {"{kind: link_loss, link: dk, loss: 1}", []int{0}, "", 1},
	} {
		for _, site := range []string{"", "nat: 10.6.0.1"} {
			w, f := build(t, "near", site, "target", "answers: [listen]", "events", c.events).Walker(), flowTo("10.9.0.1", evidence.TCP)
			f.DstPort = 443
			var got []string
			deliver := func(at clock.Time, b []byte) {
				var p packet.Packet
				if p.Parse(b) == nil && p.Kind == packet.Segment {
					got = append(got, fmt.Sprint(at.Sub(start).Milliseconds(), " ", describe(&p)))
				}
			}
			for i, ms := range c.ms {
				seq, flags := uint32(i)<<20, uint8(packet.SYN)
				if ms < 0 {
					ms, seq, flags = -ms, seq-1<<20+1, packet.RST
				}
				w.Queue(Owner, start.Add(scenario.Millis(float64(ms))), packet.AppendSegment(nil, &f, 64, seq, 0, flags), deliver)
			}
			w.Flush()
			for tick, other := 1, flowTo("10.9.0.1", evidence.UDP); tick < 50; tick++ {
				w.Send(second(float64(tick)/10), packet.AppendProbe(nil, &other, 1, 9), deliver)
			}
			if open := w.net.HalfOpen(second(5)); strings.Join(got, ", ") != c.want || open != c.open {
				t.Errorf("%s, %q: got %q with %d half open", name, site, got, open)
			}
		}
	}
}

func TestPolicersLimitProbesAndSpareReplies(t *testing.T) {
	f := flowTo("10.9.0.1", evidence.TCP)
	for _, c := range []struct {
		link       string
		rate, want float64
	}{{"sm", 99, 1}, {"sm", 400, 0.25}, {"dk", 400, 1}} {
		if got := share(build(t, c.link, "police_pps: 100"), f, 0, c.rate, 20_000); got < c.want || got > c.want+0.01 {
			t.Errorf("%+v: %.4f answered", c, got)
		}
	}
	// A holding walker needs one turn at the policer, and one at the target's bucket.
	n := build(t, "sm", "police_pps: 1", "target", "reply_rate: 1", "near", "nat: 10.6.0.1")
	w, from := n.Walker(), map[netip.Addr]int{}
	w.HoldLimited()
	deliver := func(_ clock.Time, b []byte) { from[netip.AddrFrom4([4]byte(b[12:]))]++ }
	for id := range uint16(80) {
		w.Send(start, packet.AppendProbe(nil, &f, 4, id+1), deliver)
	}
	for range 2 {
		n.Settle([]*Walker{w}, 1)
		w.AnswerHeld(deliver)
	}
	if len(from) != 1 || from[f.Dst] != scenario.DefaultBurst {
		t.Errorf("held probes are answered by %v", from)
	}
}
