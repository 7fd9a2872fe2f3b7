package agent

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A sender does not take the cluster's word that an address is a listening agent's. It asks that address, from its own,
// and goes on asking. So no order can aim replies at a host that has not agreed to them.
const (
	consentLasts, consentRenewed = 3 * time.Second, time.Second
	// Unanswered questions are repeated every consentRetry, until consentTries have gone in a row.
	consentRetry = 150 * time.Millisecond
	consentTries = 24
)

// consent is the sender's side of that.
type consent struct {
	nonce            uint64
	askedAt, givenAt clock.Time
	unanswered       int
	// ownSource is set if the address is this host's own, as it is for another egress. That needs no consent.
	ownSource bool
}

// subject binds a consent to one loan and one flow.
func (l *loan) subject() uint64 {
	var room [64]byte
	return xxhash.Sum64(evidence.AppendFlow(binary.LittleEndian.AppendUint64(room[:0], l.ID), l.Flow))
}

// hasConsent reports whether the loan may be sent now, and asks if that is due.
func (c *Core) hasConsent(l *loan) bool {
	if l.ownSource {
		return true
	}
	age := c.now.Sub(l.givenAt)
	if age >= consentRenewed && c.now.Sub(l.askedAt) >= consentRetry && l.unanswered < consentTries && c.canSend() {
		l.askedAt, l.unanswered = c.now, l.unanswered+1
		if src := c.source(l.Flow.Src); src.IsValid() {
			// Each question takes another port, and so perhaps another path round the fault.
			f := evidence.Flow{Src: src, Dst: l.Flow.Src, Proto: evidence.UDP, SrcPort: FirstPeerPort + uint16(c.rng.UintN(PeerPorts)), DstPort: l.Port}
			c.sendConsent(&f, packet.Consent{Subject: l.subject(), Nonce: l.nonce}, c.departure(), c.send)
		}
	}
	return age < consentLasts
}

// receiveConsent reports whether p is a question or an answer about a loan.
func (c *Core) receiveConsent(at clock.Time, p *packet.Packet, send Send) bool {
	var m packet.Consent
	if !m.Parse(p.Payload) {
		return false
	}
	i := slices.IndexFunc(c.loans.list, func(l *loan) bool { return l.Sends == m.Given && !l.record.Refused && l.subject() == m.Subject })
	if i < 0 {
		return true
	}
	switch l := c.loans.list[i]; {
	case m.Given && m.Nonce == l.nonce && p.Flow.Src == l.Flow.Src:
		l.givenAt, l.unanswered, l.nonce = at, 0, c.rng.Uint64()
	case !m.Given && p.Flow.Dst == l.Flow.Src && p.Flow.DstPort == c.cfg.ReflectPort && c.mayProbe(p.Flow.Src):
		m.Given = true
		c.sendConsent(new(p.Flow.Mirror()), m, max(at, c.departure()), send)
	}
	return true
}

func (c *Core) sendConsent(f *evidence.Flow, m packet.Consent, at clock.Time, send Send) {
	c.budget.Take()
	c.buf = packet.AppendConsent(c.buf[:0], f, farTTL, m)
	send(at, c.buf)
}
