package agent

import (
	"net/netip"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// reply is what a packet says about the probe that it answers.
type reply struct {
	from netip.Addr
	rtt  time.Duration
	ttl  uint8
	// arrived comes from the kind of reply. The address counts only for a refusal.
	arrived bool
	refused bool
	// byError says that it arrived and got an ICMP error, which hosts ration.
	byError bool
	// accepted says that it arrived at an open port.
	accepted bool
	flags    evidence.HopFlags
	// quotedTTL is what the probe had left when it drew an error.
	quotedTTL uint8
	// These are from a quoted timestamp option.
	firstListed netip.Addr
	stamped     int
}

func (r *reply) refuse() { r.arrived, r.refused, r.byError = false, true, false }

// Receive takes a packet that arrived at the given time. It ignores any that is
// not for this agent, and does not keep it.
func (c *Core) Receive(at clock.Time, ipPacket []byte, send Send) {
	c.gather(at, ipPacket, send)
	c.matchGathered()
}

// gathered holds hosts' own replies, which are most packets, until a group can be matched together.
type gathered struct {
	replies [groupSize]hostReply
	n       int
}

type hostReply struct {
	flow          evidence.Flow
	at            clock.Time
	ack           uint32
	id            uint16
	ttl, tcpFlags uint8
}

// gather is Receive, but may leave the packet for matchGathered.
func (c *Core) gather(at clock.Time, ipPacket []byte, send Send) {
	var p packet.Packet
	if p.Parse(ipPacket) != nil || !p.Verify() || c.heedTooBig(&p) {
		return
	}
	if len(c.loans.list) > 0 && c.hearBorrowed(at, &p) {
		return
	}
	switch g := &c.gathered; p.Kind {
	case packet.Datagram:
		if !c.receiveConsent(at, &p, send) {
			c.receiveDatagram(at, &p, send)
		}
	case packet.Segment, packet.EchoReply:
		p.RestorePort()
		if g.replies[g.n], g.n = (hostReply{p.Flow, at, p.Ack, p.ProbeID(), p.TTL, p.TCPFlags}), g.n+1; g.n == len(g.replies) {
			c.matchGathered()
		}
	case packet.TimeExceeded, packet.PortUnreachable, packet.Unreachable:
		r := reply{from: p.Flow.Src, ttl: p.TTL}
		if asked := c.matchError(&p, &r); asked != nil {
			r.rtt = max(0, at.Sub(asked.sent))
			c.settle(asked, &r)
		}
	}
}

func (c *Core) matchGathered() {
	g := &c.gathered
	replies := g.replies[:g.n]
	g.n = 0
	var flows [groupSize]*flow
	for i := range replies {
		flows[i] = c.inflight.at(c.inflight.newest(replies[i].id)).flow
	}
	for _, f := range flows[:len(replies)] {
		if f != nil {
			c.warmth += f.warmth()
		}
	}
	for i := range replies {
		h := &replies[i]
		c.unpad(h)
		asked := c.inflight.find(h.id, func(f *flow) bool {
			return answers(&h.flow, &f.key) || h.flow.Proto == evidence.TCP && c.isOwnSYN(h.flow.Mirror(), h.ack-1, &f.key)
		})
		if asked == nil {
			continue
		}
		r := reply{from: h.flow.Src, rtt: max(0, h.at.Sub(asked.sent)), ttl: h.ttl, arrived: true, accepted: h.tcpFlags&packet.SYN != 0}
		if h.flow.Proto != evidence.TCP || c.heedListener(asked, &r, h.tcpFlags, h.ack) {
			c.settle(asked, &r)
		}
		if h.flow.Proto == evidence.TCP && h.flow.Label != 0 && r.arrived {
			c.noteLabel(asked.flow, h.flow.Label, h.tcpFlags)
		}
	}
}

// Packets are seen before this host's own NAT has turned them back, so a reply may be addressed to
// another address or port than its probe left from. All else about it must then agree.

// isOwnSYN reports whether a SYN with the number seq, which left this host as sent, is a probe of f.
func (c *Core) isOwnSYN(sent evidence.Flow, seq uint32, f *evidence.Flow) bool {
	return f.Proto == evidence.TCP && sent.Dst == f.Dst && sent.DstPort == f.DstPort && seq == seqOf(c.inflight.newest(uint16(seq)), f)
}

// answers reports whether a host's own packet on the flow back is a reply on f. One
// address may differ, since a host may also answer from another of its own.
func answers(back, f *evidence.Flow) bool {
	if back.Proto != f.Proto || back.Dst != f.Src && back.Src != f.Dst {
		return false
	}
	if f.Proto == evidence.ICMP {
		return back.SrcPort == f.SrcPort
	}
	return back.DstPort == f.SrcPort && back.SrcPort == f.DstPort
}

// quotes reports whether q is a packet of the flow f, allowing for a NAT that
// left its own source in the quote.
func quotes(q, f *evidence.Flow) bool {
	return q.Dst == f.Dst && q.Proto == f.Proto &&
		(q.SrcPort == f.SrcPort || q.Src != f.Src) &&
		(q.DstPort == f.DstPort || f.Proto == evidence.ICMP)
}

func (c *Core) matchError(p *packet.Packet, r *reply) *probe {
	var q packet.Packet
	if q.ParseQuote(p.Payload) != nil {
		return nil
	}
	q.RestorePort()
	fits := func(f *flow) bool {
		return (p.Flow.Dst == f.key.Src || q.Flow.SrcPort == f.key.SrcPort) && quotes(&q.Flow, &f.key) ||
			q.Kind == packet.Segment && c.isOwnSYN(q.Flow, q.Seq, &f.key)
	}
	asked := c.inflight.find(q.ProbeID(), fits)
	// A NAT changes a datagram's checksum, and some firewalls a SYN's sequence number.
	if (q.Kind == packet.Datagram || q.Kind == packet.Segment) && q.SpareID() != q.ProbeID() {
		if spare := c.inflight.find(q.SpareID(), fits); spare != nil {
			// A STAMP probe's checksum is no id.
			if stamped := spare.purpose == endToEnd && spare.flow.oneWay != nil; asked != nil && !stamped {
				// The two ids name different probes, and one of them was answered.
				asked.disregard()
				spare.disregard()
				return nil
			}
			asked, r.flags = spare, evidence.Translated
		}
	}
	if asked == nil {
		return nil
	}
	// A host may refuse a datagram from another of its addresses, but only a challenge tells that from a firewall.
	closed := p.Kind == packet.PortUnreachable && q.Kind == packet.Datagram && asked.flow.target.role == watched
	r.arrived = closed || p.Kind != packet.TimeExceeded && r.from == asked.flow.key.Dst
	r.refused, r.byError = !r.arrived && p.Kind != packet.TimeExceeded, r.arrived
	if q.Flow.Src != asked.flow.key.Src {
		r.flags |= evidence.Translated
	}
	r.firstListed, r.stamped = q.Stamps()
	if r.quotedTTL = q.TTL; q.TTL == 0 && p.Kind == packet.TimeExceeded {
		r.flags |= evidence.ZeroTTL
	}
	if ext := (packet.Extensions{}); p.Extensions(&ext) && ext.LabelCount > 0 {
		r.flags |= evidence.Tunnel
	}
	if r.arrived && asked.purpose == endToEnd && asked.flow.oneWay != nil {
		asked.disregard() // the host is there, but its reflector is not running
	}
	return asked
}

// settle gives a probe its one outcome.
func (c *Core) settle(p *probe, r *reply) {
	c.inflight.heard = max(c.inflight.heard, p.sent)
	if p.purpose == auditing {
		p.fate = answered
		p.flow.target.audit.hear(p, r)
		return
	}
	p.flow.noteReturn(p)
	c.vetPadStop(p, r)
	if c.vet(p, r); r.arrived {
		c.vetPadded(p, r)
		c.vetClosedPort(p, r)
	}
	c.hearPadded(p.flow, p, r)
	if r.arrived && p.purpose == endToEnd && p.flow.oneWay != nil {
		c.hearPeer(p, r)
	}
	if t := p.flow.target; r.byError && t.role == watched && p.fate == awaited {
		t.host.Ration.Refused(p.sent)
		c.noteRefusal(p, r)
	} else if r.arrived && !r.byError && (t.rationed || t.refusing != 0) && p.purpose == endToEnd {
		t.notePlainAnswer(p.flow)
	}
	switch {
	case p.ttl == 0 && p.purpose != mapping && !r.arrived:
	case p.fate == lost && p.purpose == endToEnd:
		p.fate = unmeasured
		c.noteLateReply(p.flow, r.rtt)
	case p.isCheck() && (p.fate == lost || p.fate == awaited):
		c.settleCheck(p, r)
	case p.fate != awaited:
	case p.purpose == endToEnd:
		p.fate, p.rtt, p.flow.heard = answered, r.rtt, max(p.flow.heard, p.sent)
		if p.excuse == 0 {
			p.rtt = c.reportedRTT(p.flow, p.flow.trustedRTT(c.now, r))
			c.watchReply(p.flow, r)
		}
	case p.purpose == witness, p.purpose == sounding:
		p.fate, p.flow.heard, p.flow.slowest = answered, max(p.flow.heard, p.sent), max(p.flow.slowest, r.rtt)
	case p.purpose == identifying:
		p.fate = answered
		c.settleInterview(p, r)
	case p.purpose == pairing:
		p.fate = answered
		c.settleOverlapTest(p)
	case p.purpose == natTesting:
		p.fate = answered
		c.settleNATTest(p, r)
	case p.purpose == filterTesting:
		p.fate = answered
		p.flow.target.filterTest.hear(p, r)
	case p.purpose == challenging:
		p.fate = answered
		c.settleChallenge(p, r)
	default:
		p.fate = answered
		c.settleHop(p, r)
	}
}
