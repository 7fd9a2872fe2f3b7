package packet

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// StampLen is the size of an unauthenticated STAMP packet (RFC 8762).
const StampLen = 44

// Timestamp is a time in the 64-bit NTP format.
type Timestamp uint64

// NewTimestamp converts t.
func NewTimestamp(t clock.Time) Timestamp {
	const ntpEpoch = 2208988800
	return Timestamp((uint64(t)/1e9+ntpEpoch)<<32 | uint64(t)%1e9<<32/1e9)
}

// Sub returns t-u, for times less than two seconds apart; more saturates.
func (t Timestamp) Sub(u Timestamp) time.Duration {
	return time.Duration(max(-1<<33, min(int64(t-u), 1<<33)) * 1e9 >> 32)
}

// Stamp is a STAMP test packet. A sender sets only the first four fields.
type Stamp struct {
	Seq           uint32
	Sent          Timestamp
	ErrorEstimate uint16
	// Session is the identifier of RFC 8972.
	Session uint16

	Received            Timestamp
	SenderSeq           uint32
	SenderSent          Timestamp
	SenderErrorEstimate uint16
	SenderTTL           uint8
}

// Unsynchronized is the error estimate of a clock good to about a second.
const Unsynchronized = 32<<8 | 1

// Parse reads a UDP payload, and reports whether it is long enough.
func (s *Stamp) Parse(b []byte) bool {
	if len(b) < StampLen {
		return false
	}
	*s = Stamp{
		Seq: be.Uint32(b), Sent: Timestamp(be.Uint64(b[4:])), ErrorEstimate: be.Uint16(b[12:]), Session: be.Uint16(b[14:]),
		Received: Timestamp(be.Uint64(b[16:])), SenderSeq: be.Uint32(b[24:]), SenderSent: Timestamp(be.Uint64(b[28:])),
		SenderErrorEstimate: be.Uint16(b[36:]), SenderTTL: b[40],
	}
	return true
}

// Reflect returns the reply to the test packet s, numbered seq, which arrived
// with the given TTL.
func (s *Stamp) Reflect(seq uint32, received, sent clock.Time, ttl uint8) Stamp {
	return Stamp{
		Seq: seq, Sent: NewTimestamp(sent), ErrorEstimate: Unsynchronized, Session: s.Session,
		Received: NewTimestamp(received), SenderSeq: s.Seq, SenderSent: s.Sent,
		SenderErrorEstimate: s.ErrorEstimate, SenderTTL: ttl,
	}
}

// IsReply reports whether a reflector has filled in s.
func (s *Stamp) IsReply() bool { return s.Received != 0 }

// ProbeID returns the id of the probe that the reply s answers.
func (s *Stamp) ProbeID() uint16 { return uint16(s.SenderSent) }

// AppendStamp appends s as a datagram of the flow f, followed by padding.
func AppendStamp(dst []byte, f *evidence.Flow, ttl uint8, s *Stamp, padding []byte) []byte {
	start := len(dst)
	dst = append(s.append(appendUDP(dst, f, ttl, 0, StampLen+len(padding))), padding...)
	seal(dst[start:], evidence.UDP)
	return dst
}

// AppendStampProbe appends a sender's test packet. The id replaces the lowest
// 15 microseconds of its timestamp, which any reflector copies back.
func AppendStampProbe(dst []byte, f *evidence.Flow, ttl uint8, id uint16, seq uint32, session uint16, now clock.Time) []byte {
	s := Stamp{Seq: seq, Sent: NewTimestamp(now)&^0xffff | Timestamp(id), ErrorEstimate: Unsynchronized, Session: session}
	start := len(dst)
	dst = s.append(appendUDP(dst, f, ttl, id, StampLen))
	seal(dst[start:], evidence.UDP)
	return dst
}

func (s *Stamp) append(dst []byte) []byte {
	dst = be.AppendUint64(be.AppendUint32(dst, s.Seq), uint64(s.Sent))
	dst = be.AppendUint16(be.AppendUint16(dst, s.ErrorEstimate), s.Session)
	dst = be.AppendUint64(dst, uint64(s.Received))
	dst = be.AppendUint64(be.AppendUint32(dst, s.SenderSeq), uint64(s.SenderSent))
	return append(be.AppendUint16(dst, s.SenderErrorEstimate), 0, 0, s.SenderTTL, 0, 0, 0)
}
