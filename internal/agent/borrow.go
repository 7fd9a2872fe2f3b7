package agent

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent/pace"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/evidence"
)

// Whatever the cluster orders, a probe with another's address leaves only if:
//
//   - that address lies in Config.BorrowSources, and an agent there has just agreed to this very flow;
//   - neither that address nor the destination is on a do-not-probe list;
//   - it looks like any other probe, and the agent's rate has room for it.

// sender is the state of a loan that this agent sends.
type sender struct {
	consent
	pace pace.Bucket
	// next is the next probe's id, less 1. It starts at random, so that a stranger must guess it.
	next uint16
	// hops has a bit for each TTL that this round of the trace has yet to ask.
	hops uint64
	// halfOpen is as in flow.
	halfOpen uint32
}

func (c *Core) startSending(l *loan) {
	l.next, l.nonce, l.ownSource = uint16(c.rng.UintN(idCount)), c.rng.Uint64(), slices.Contains(c.cfg.Addrs, l.Flow.Src)
	if !l.Test {
		c.orders.freshAt = c.now
	}
}

func (c *Core) maySend(l *loan) bool {
	f := &l.Flow
	allowed := l.ownSource && slices.Contains(c.cfg.Addrs, f.Src) ||
		!l.ownSource && c.mayProbe(f.Src) && slices.ContainsFunc(c.cfg.BorrowSources, func(p netip.Prefix) bool { return p.Contains(f.Src) })
	usual := slices.ContainsFunc(methods[:], func(m method) bool { return m.proto == f.Proto && (m.port == f.DstPort || m.proto == evidence.ICMP) })
	return allowed && f.SrcPort-FirstPort < portCount && f.Size <= MaxFullSize && (usual || l.Test && f.Proto == evidence.UDP)
}

// sendBorrowed sends what is due on each loan. A trace takes two turns in three, since any of its probes may reach the target.
func (c *Core) sendBorrowed(elapsed time.Duration) {
	for _, l := range c.loans.list {
		if !l.Sends || l.record.Refused || !c.hasConsent(l) {
			continue
		}
		rate := float64(l.Rate)
		depth := 1 + rate*longestTick.Seconds()
		if l.Slotted {
			depth = min(depth, 1.99) // SYNs that leave together may overtake each other.
		}
		l.pace.Fill(elapsed, rate, depth)
		for (!l.Slotted || l.InSlot(c.now)) && l.pace.Ready() && c.canSend() {
			l.pace.Take()
			var ttl uint8
			if l.hops != 0 && l.next%3 != 0 {
				ttl, l.hops = uint8(bits.TrailingZeros64(l.hops)), l.hops&(l.hops-1)
			}
			c.launchBorrowed(l, ttl)
		}
	}
}

func (c *Core) launchBorrowed(l *loan, ttl uint8) {
	id, wireTTL := l.next+1, ttl
	l.next = id % idCount
	if ttl == 0 {
		wireTTL = farTTL
	}
	switch l.Flow.Proto {
	case evidence.TCP:
		c.buildBorrowedSYN(l, wireTTL, id)
	case evidence.ICMP:
		c.buf = packet.AppendMarkedEcho(c.buf[:0], &l.Flow, wireTTL, id, l.mark)
	default:
		c.buf = packet.AppendProbe(c.buf[:0], &l.Flow, wireTTL, id)
	}
	c.budget.Take()
	at := c.departure()
	if !c.send(at, c.buf) {
		return
	}
	if c.account.Borrowed++; c.departure().Sub(at) <= longestSend {
		l.note(evidence.LoanPacket{At: at, ID: id, TTL: ttl})
	}
}

// buildBorrowedSYN is buildSYN for a sender that hears no replies.
func (c *Core) buildBorrowedSYN(l *loan, ttl uint8, id uint16) {
	seq := uint32(l.mark)<<16 | uint32(id)
	if l.Flow.DstPort == methods[listenMethod].port {
		if l.halfOpen != 0 {
			c.reset(&flow{key: l.Flow}, l.halfOpen)
		}
		l.halfOpen = seq + 1
	}
	if c.buf = packet.AppendSYN(c.buf[:0], &l.Flow, ttl, id, seq); ttl == farTTL {
		c.buf = packet.PadSegment(c.buf, int(l.Flow.Size))
	}
}
