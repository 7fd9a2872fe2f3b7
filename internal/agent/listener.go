package agent

import (
	"time"

	"hopscope/internal/agent/packet"
)

// A SYN to an open port leaves a connection half open until this host's kernel resets it, a round trip
// later. Until then another SYN would get a bare ACK or nothing, so the agent sends a reset ahead of it.
// If that is lost, the SYN still gets an answer from Linux: its sequence number is just inside the window.

const (
	// resentAfter is a little less than the second that a listener waits before it repeats a SYN-ACK.
	resentAfter = 900 * time.Millisecond
	// A listener that has balked at a SYN ignores others for balkLasts.
	balkLasts = 600 * time.Millisecond
	// synGap keeps a flow's SYNs from overtaking each other.
	synGap = 5 * time.Millisecond
)

// buildSYN puts a probe of f in the buffer, and first ends any connection that the last one may have left.
func (c *Core) buildSYN(f *flow, ttl uint8, id uint16) {
	seq := seqOf(c.inflight.next, &f.key)
	if ttl == farTTL {
		c.endOldTranslation(f)
	}
	if t := f.target; t.listens && int(ttl) >= t.length {
		if f.halfOpen != 0 {
			c.reset(f, f.halfOpen)
		}
		f.halfOpen, f.sentAt = seq+1, c.now
		c.wantBacklogTest(f)
	}
	c.buf = packet.AppendSYN(c.buf[:0], &f.key, ttl, id, seq)
}

func (c *Core) reset(f *flow, seq uint32) {
	c.budget.Take()
	c.buf = packet.AppendSegment(c.buf[:0], &f.key, farTTL, seq, 0, packet.RST)
	c.send(c.departure(), c.buf)
}

// heedListener deals with the answers that only an open port gives, and reports whether r still settles p.
func (c *Core) heedListener(p *probe, r *reply, flags uint8, ack uint32) bool {
	f := p.flow
	if f.halfOpen == ack {
		f.halfOpen = 0
	}
	asked := f.target.listens && c.hearBacklog(p, flags)
	switch {
	case flags&(packet.SYN|packet.RST) == 0:
		// A bare ACK names an earlier SYN, and was sent in place of the answer to a later one.
		if !asked {
			f.balkedAt = c.now
		}
		return false
	case flags&packet.SYN == 0:
		return true
	}
	f.target.listens = f.target.listens || p.purpose != challenging
	wasLate, usual := f.late, max(f.slowest, f.target.rtt)
	if f.late = usual != 0 && r.rtt >= usual+resentAfter; !f.late {
		return true
	}
	// The kernel's reset was lost, or this host's firewall keeps SYN-ACKs from it.
	if c.canSend() {
		c.reset(f, ack)
	}
	if p.fate == answered || f.heard > p.sent {
		f.late = false
		return false
	}
	// One such reply is a repeat of one that was lost, or the first of a long delay. Two in a row are a delay.
	if !wasLate && p.purpose != mapping {
		p.disregard()
	}
	return wasLate
}

// balked reports whether p's listener may have been ignoring SYNs when it came.
func (p *probe) balked() bool {
	since := p.sent.Sub(p.flow.balkedAt)
	return since < balkLasts && since > -timeoutFor(p.flow.slowest)
}
