//go:build long

package linuxrouters

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func load(name string) *scenario.Scenario {
	return must(scenario.Load("../../scenarios/routers/" + name + ".yaml"))
}

// shot is a packet from the first agent, and when it leaves.
type shot struct {
	at     time.Duration
	packet []byte
}

// A wire sends the shots, and returns what reaches the agent until quiet has passed.
type wire func(shots []shot) []packet.Packet

const quiet = 400 * time.Millisecond

func keep(got []packet.Packet, b []byte) []packet.Packet {
	var p packet.Packet
	if p.Parse(slices.Clone(b)) != nil {
		return got
	}
	return append(got, p)
}

func onEmulator(sc *scenario.Scenario) wire {
	return func(shots []shot) (got []packet.Packet) {
		w, end := emu.New(sc, 0).Walker(), shots[len(shots)-1].at+quiet
		for _, s := range shots {
			w.Send(clock.Time(s.at), s.packet, func(at clock.Time, b []byte) {
				if at < clock.Time(end) {
					got = keep(got, b)
				}
			})
		}
		return got
	}
}

func onLinux(t *testing.T, o netns.Options, sc *scenario.Scenario) wire {
	lab := linux(t, o, sc)
	for _, e := range sc.Events {
		must(0, lab.SetLinkLoss(t.Context(), e.Link, e.From, e.Loss))
	}
	return func(shots []shot) []packet.Packet {
		var out int
		must(0, lab.Agent(0).Do(func() (err error) {
			out, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
			return err
		}))
		defer unix.Close(out)
		captured := capture(lab.Agent(0), ipv4In)
		// Each gap runs from the last shot. By a timetable, a stall would bring two together.
		var last time.Duration
		for _, s := range shots {
			time.Sleep(s.at - last)
			last = s.at
			must(0, unix.Sendto(out, s.packet, 0, &unix.SockaddrInet4{Addr: [4]byte(s.packet[16:])}))
		}
		// A deadline would lose the replies that had come, if this process stood still past it.
		time.Sleep(quiet)
		return captured()
	}
}

func flow(proto evidence.Proto, sport, dport int) *evidence.Flow {
	return &evidence.Flow{
		Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr(target),
		Proto: proto, SrcPort: uint16(sport), DstPort: uint16(dport),
	}
}

// probe is sent at once, and has its TTL as its id.
func probe(f *evidence.Flow, ttl uint8) shot {
	return shot{packet: packet.AppendProbe(nil, f, ttl, uint16(ttl))}
}

// answered returns the source port and id of the probe that a reply is to.
func answered(reply *packet.Packet) (port, id uint16) {
	var quote packet.Packet
	switch {
	case reply.Kind.IsError() && quote.ParseQuote(reply.Payload) == nil:
		return quote.Flow.SrcPort, quote.SpareID()
	case reply.Kind == packet.Segment:
		return reply.Flow.DstPort, reply.ProbeID()
	}
	return reply.Flow.SrcPort, reply.ProbeID()
}

func describe(p *packet.Packet) string {
	if p.Kind == packet.Segment {
		return map[uint8]string{packet.SYN | packet.ACK: "syn-ack", packet.RST | packet.ACK: "reset", packet.ACK: "ack"}[p.TCPFlags]
	}
	return fmt.Sprintf("%d/%d", p.Raw[20], p.Raw[21])
}

// An experiment sums up what it sees on a wire.
type experiment func(wire) string

// fourKinds sends an echo, a datagram and SYNs to ports 33434 and 443, and gives each answer with its TTL.
func fourKinds(send wire) string {
	got := []string{"-", "-", "-", "-"}
	for _, p := range send([]shot{
		probe(flow(evidence.ICMP, 2000, 1), 64), probe(flow(evidence.UDP, 2001, 33434), 64),
		probe(flow(evidence.TCP, 2002, 33434), 64), probe(flow(evidence.TCP, 2003, 443), 64),
	}) {
		if port, _ := answered(&p); p.Flow.Src.String() == target {
			got[port-2000] = fmt.Sprintf("%s@%d", describe(&p), p.TTL)
		}
	}
	return strings.Join(got, " ")
}

// branchPairs gives, over many flows, each pair of the branch out and what
// answers at another TTL. Routers are named by the third byte of their address.
func branchPairs(proto evidence.Proto, ttl uint8) experiment {
	return func(send wire) string {
		const flows, branchTTL = 400, 3
		var shots []shot
		for port := range flows {
			shots = append(shots, probe(flow(proto, 2000+port, 33434), branchTTL), probe(flow(proto, 2000+port, 33434), ttl))
		}
		var links [flows][2]byte
		for _, p := range send(shots) {
			port, id := answered(&p)
			if link := p.Flow.Src.As4()[2]; id == branchTTL {
				links[port-2000][0] = link
			} else if p.Kind == packet.TimeExceeded {
				links[port-2000][1] = link
			} else {
				links[port-2000][1] = 99
			}
		}
		seen := map[string]bool{}
		for _, pair := range links {
			seen[fmt.Sprint(pair[0], ">", pair[1])] = true
		}
		return strings.Join(slices.Sorted(maps.Keys(seen)), " ")
	}
}

func countOf(e experiment) experiment {
	return func(send wire) string { return fmt.Sprint(len(strings.Fields(e(send)))) }
}

// bursts sends a burst, and after 2.5 s another, and counts the replies to each.
func bursts(proto evidence.Proto, ttl uint8) experiment {
	return func(send wire) string {
		const size = 100
		var shots []shot
		for i := range 2 * size {
			s := probe(flow(proto, 2000+i, 33434), ttl)
			s.at = time.Duration(i/size) * 2500 * time.Millisecond
			shots = append(shots, s)
		}
		var got [2]int
		for _, p := range send(shots) {
			port, _ := answered(&p)
			got[(port-2000)/size]++
		}
		return fmt.Sprint(got)
	}
}

// segment is a SYN or a reset to the listener.
type segment struct {
	ms    time.Duration
	seq   uint32
	flags uint8
}

func handshakes(segments ...segment) experiment {
	return func(send wire) string {
		var shots []shot
		for _, s := range segments {
			shots = append(shots, shot{s.ms * time.Millisecond, packet.AppendSegment(nil, flow(evidence.TCP, 2000, 443), 64, s.seq, 0, s.flags)})
		}
		var got []string
		for _, p := range send(shots) {
			got = append(got, fmt.Sprint(describe(&p), ":", p.Ack))
		}
		return strings.Join(got, " ")
	}
}

func TestLinuxAndTheEmulatorShareTheirQuirks(t *testing.T) {
	type edit = func(*scenario.Scenario)
	answers := func(a scenario.Answers) edit { return func(sc *scenario.Scenario) { sc.Prefixes[0].Answers = a } }
	nat := func(sc *scenario.Scenario) { sc.Sites[0].NAT = netip.MustParseAddr("198.18.9.9") }
	oneSeed := func(sc *scenario.Scenario) {
		for i := range sc.Routers {
			sc.Routers[i].HashSeed = 7
		}
	}
	cutWayBack := func(sc *scenario.Scenario) {
		sc.Events = []scenario.Event{{Kind: scenario.LinkLoss, Link: "w0-mid", From: "mid", Loss: 1}}
	}
	police := func(sc *scenario.Scenario) { sc.Links[0].PolicePPS = 0.5 }
	// A long way leaves a busy machine room to keep the segments' order.
	far := func(sc *scenario.Scenario) { sc.Links[0].DelayMs = 100 }
	const syn, rst, apart = packet.SYN, packet.RST, 1_000_000
	for name, c := range map[string]struct {
		file     string
		edit     edit
		defaults bool
		run      experiment
		want     string
	}{
		"closed ports": {file: "policer", run: fourKinds, want: "0/0@56 3/3@56 reset@56 reset@56"},
		"ping only":    {file: "ping-only", run: fourKinds, want: "0/0@56 - - -"},
		"udp or 443":   {file: "policer", edit: answers(scenario.UDP | scenario.Listen), run: fourKinds, want: "- 3/3@56 - syn-ack@56"},
		"prohibited":   {file: "prohibited", run: fourKinds, want: "3/13@56 3/13@56 3/13@56 3/13@56"},
		"nat":          {file: "prohibited", edit: nat, run: fourKinds, want: "3/13@56 3/13@56 3/13@56 3/13@56"},
		"firewall":     {file: "firewall-resets", run: fourKinds, want: "0/0@56 3/3@56 reset@64 reset@56"},

		"link in":              {file: "prohibited", run: branchPairs(evidence.TCP, 4), want: "3>7 4>8 5>9 6>10"},
		"link out":             {file: "egress-replies", run: countOf(branchPairs(evidence.TCP, 4)), want: "16"},
		"link out, one seed":   {file: "egress-replies", edit: oneSeed, run: branchPairs(evidence.TCP, 4), want: "3>7 4>8 5>9 6>10"},
		"way back":             {file: "loss-on-the-way-back", edit: cutWayBack, run: countOf(branchPairs(evidence.TCP, 64)), want: "8"},
		"way back, one seed":   {file: "one-hash-seed", edit: cutWayBack, run: branchPairs(evidence.TCP, 64), want: "3>0 4>99 5>99 6>99"},
		"echoes by address":    {file: "ping-only", run: countOf(branchPairs(evidence.ICMP, 4)), want: "1"},
		"router's askers":      {file: "asker-limits", run: bursts(evidence.UDP, 2), want: "[6 2]"},
		"host's askers":        {file: "asker-limits-udp", run: bursts(evidence.UDP, 64), want: "[6 2]"},
		"policer":              {file: "prohibited", edit: police, run: bursts(evidence.TCP, 64), want: "[50 1]"},
		"default router":       {file: "linux-defaults", defaults: true, run: bursts(evidence.UDP, 4), want: "[6 2]"},
		"default host":         {file: "linux-defaults", defaults: true, run: bursts(evidence.UDP, 64), want: "[6 2]"},
		"default host, resets": {file: "linux-defaults", defaults: true, run: bursts(evidence.TCP, 64), want: "[100 100]"},

		"syns apart":    {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{500, apart, syn}), want: "syn-ack:1 syn-ack:1000001"},
		"syns close":    {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{20, apart, syn}, segment{40, 2 * apart, syn}), want: "syn-ack:1 ack:1"},
		"syn again":     {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{20, 0, syn}, segment{40, 0, syn}), want: "syn-ack:1 syn-ack:1"},
		"syn in window": {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{20, 100, syn}, segment{40, apart, syn}), want: "syn-ack:1 reset:101 syn-ack:1000001"},
		"reset at once": {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{10, 1, rst}, segment{20, apart, syn}), want: "syn-ack:1 syn-ack:1000001"},
		"stray reset":   {file: "listeners", edit: far, run: handshakes(segment{0, 0, syn}, segment{10, apart, rst}, segment{20, apart, syn}), want: "syn-ack:1 ack:1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := load(c.file)
			if sc.Events = nil; c.edit != nil {
				c.edit(sc)
			}
			kernel, emulator := c.run(onLinux(t, netns.Options{Defaults: c.defaults}, sc)), c.run(onEmulator(sc))
			if kernel != c.want || emulator != c.want {
				t.Errorf("want %q\n   Linux %q\nemulator %q", c.want, kernel, emulator)
			}
		})
	}
}
