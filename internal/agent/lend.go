package agent

import (
	"slices"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// mayListen reports whether the agent agrees to a loan of its address. It lends only a flow that it probes itself,
// or for a test, datagrams to a reflector. Replies that hosts ration would come out of its own flow's share.
func (c *Core) mayListen(l *loan) bool {
	if c.cfg.NoLending {
		return false
	}
	if l.Test {
		return slices.Contains(c.cfg.Addrs, l.Flow.Src) && l.Flow.Proto == evidence.UDP
	}
	if l.own == nil && !l.record.Refused {
		if at := slices.IndexFunc(c.flows.list, func(f *flow) bool { return f.key == l.Flow }); at >= 0 {
			l.own = c.flows.list[at]
			c.wantOverlapTest(l.own.target)
		}
	}
	return l.own != nil && !l.own.retired && l.own.target.role == watched && !l.own.rationed()
}

// hearBorrowed notes p and reports true, if it has the tuple and the mark of a loan.
// The cluster counts it only if the sender says that it has just sent that id.
func (c *Core) hearBorrowed(at clock.Time, p *packet.Packet) bool {
	about := *p
	switch p.Kind {
	case packet.Segment, packet.EchoReply:
	case packet.TimeExceeded, packet.PortUnreachable:
		if about.ParseQuote(p.Payload) != nil {
			return false
		}
	default:
		return false
	}
	for _, l := range c.loans.list {
		if l.Sends || l.record.Refused || !l.isAnsweredBy(p, &about) {
			continue
		}
		if ids := c.borrowedIDs(l, at, p, &about); len(ids) > 0 {
			l.hear(at, p, ids)
			return true
		}
	}
	return false
}

func (l *loan) isAnsweredBy(p, quote *packet.Packet) bool {
	switch f := &l.Flow; {
	case p.Flow.Dst != f.Src:
		return false
	case p.Kind == packet.TimeExceeded:
		return quote.Flow.Src == f.Src && quotes(&quote.Flow, f)
	case p.Kind == packet.PortUnreachable:
		return l.Test && p.Flow.Src == f.Dst && quote.Flow.Src == f.Src && quotes(&quote.Flow, f)
	default:
		return p.Flow.Src == f.Dst && answers(&p.Flow, f)
	}
}

// borrowedIDs returns the ids of the loan's probes that a reply on its flow may answer. about is the reply or its quote.
// There may be two, since only some hosts acknowledge a SYN's padding.
func (c *Core) borrowedIDs(l *loan, at clock.Time, p, about *packet.Packet) (ids []uint16) {
	seqs := []uint32{about.Seq}
	switch {
	case l.Flow.Proto == evidence.ICMP && !about.EchoHasMark(l.mark):
		return nil
	case l.Flow.Proto != evidence.TCP:
		return []uint16{about.ProbeID()}
	case p.Kind == packet.TimeExceeded:
	case p.TCPFlags&(packet.SYN|packet.RST) == 0:
		// The target has balked at a SYN, and ignores others for a while.
		l.void(at.Add(-longestTick), at.Add(balkLasts))
		return nil
	default:
		padding := max(0, int(l.Flow.Size)-packet.SYNLen(l.Flow.Src.Is6()))
		seqs = slices.Compact([]uint32{p.Ack - 1, p.Ack - 1 - uint32(padding)})
	}
	for _, seq := range seqs {
		if uint16(seq>>16) != l.mark {
			continue
		}
		if c.isOwnSYN(l.Flow, seq, &l.Flow) {
			l.void(at, at.Add(longestTick)) // By chance, the agent's own SYNs bear the same mark for now.
			return nil
		}
		ids = append(ids, uint16(seq))
	}
	return ids
}

func (l *loan) hear(at clock.Time, p *packet.Packet, ids []uint16) {
	heard := evidence.LoanPacket{At: at, TTL: p.TTL}
	if p.Kind == packet.TimeExceeded {
		heard.Router = p.Flow.Src
		if ext := (packet.Extensions{}); p.Extensions(&ext) && ext.LabelCount > 0 {
			heard.Flags = evidence.Tunnel
		}
	}
	for _, heard.ID = range ids {
		l.note(heard)
	}
	if l.own == nil {
		return
	}
	// A router that rations its replies by asker has charged this one to the listener.
	for _, n := range l.own.path {
		if n != nil && n.Host != nil && heard.Router.IsValid() && n.Host.Addr == heard.Router {
			n.Host.Ration.Ask(at)
		}
	}
}

// slot has an own flow keep to a loan's slot. It outlasts the loan, as the sender's consent does.
type slot struct {
	flow  *flow
	loan  *plan.Loan
	until clock.Time
}

// keepSlot reports whether the two senders of a flow would break each other's SYNs, and if so has this one keep to its slot.
func (c *Core) keepSlot(l *loan) bool {
	if l.own == nil || l.record.Refused || l.Flow.Proto != evidence.TCP {
		return false
	}
	if t := l.own.target; !t.listens && (t.overlap.passes || t.overlap.failures < 2) {
		return false
	}
	c.loans.slots = slices.DeleteFunc(c.loans.slots, func(s slot) bool { return s.flow == l.own })
	c.loans.slots = append(c.loans.slots, slot{l.own, &l.Loan, c.now.Add(consentLasts)})
	return true
}

// outOfSlot reports whether a probe of f must wait, since it could meet a borrowed one at the target.
func (c *Core) outOfSlot(f *flow, ttl uint8) bool {
	for _, s := range c.loans.slots {
		if s.flow == f {
			return f.reaches(ttl) && !s.loan.InSlot(c.now)
		}
	}
	return false
}

// lent reports whether another agent's SYNs may be changing the target's state for f.
func (c *Core) lent(f *flow) bool {
	return slices.ContainsFunc(c.loans.slots, func(s slot) bool { return s.flow == f })
}
