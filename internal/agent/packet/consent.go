package packet

import "hopscope/internal/model/evidence"

// Consent is one agent's question whether it may send with another's address, or the answer that it may.
// Both have one length, so answering amplifies nothing.
type Consent struct {
	// Subject names the loan and its flow. Nonce is the asker's secret, which the answer repeats.
	Subject, Nonce uint64
	Given          bool
}

const (
	consentLen                 = 24
	consentAsked, consentGiven = "hopsask1", "hopsyes1"
)

// AppendConsent appends c as a datagram of the flow f.
func AppendConsent(dst []byte, f *evidence.Flow, ttl uint8, c Consent) []byte {
	start, kind := len(dst), consentAsked
	if c.Given {
		kind = consentGiven
	}
	dst = append(appendUDP(dst, f, ttl, 0, consentLen), kind...)
	dst = be.AppendUint64(be.AppendUint64(dst, c.Subject), c.Nonce)
	seal(dst[start:], evidence.UDP)
	return dst
}

// Parse reports whether a UDP payload is a Consent.
func (c *Consent) Parse(b []byte) bool {
	if len(b) != consentLen {
		return false
	}
	*c = Consent{Subject: be.Uint64(b[8:]), Nonce: be.Uint64(b[16:]), Given: string(b[:8]) == consentGiven}
	return c.Given || string(b[:8]) == consentAsked
}
