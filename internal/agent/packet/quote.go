package packet

import (
	"net/netip"

	"hopscope/internal/model/evidence"
)

// Requote replaces what an ICMP error without extensions quotes. The error is all of b.
func Requote(b, quote []byte) []byte {
	headerLen := ipv4Len
	if b[0]>>4 == 6 {
		headerLen = ipv6Len
	}
	b = append(b[:headerLen+icmpLen], quote...)
	seal(b, evidence.ICMP)
	return b
}

// LongQuote is as much of p as an error may hold without passing 576 bytes
// (RFC 1812), or 1,280 in IPv6 (RFC 4443). Linux quotes this much.
func (p *Packet) LongQuote() []byte {
	most := 576 - ipv4Len - icmpLen
	if p.Flow.Src.Is6() {
		most = 1280 - ipv6Len - icmpLen
	}
	return p.Raw[:min(len(p.Raw), most)]
}

// ShortQuote is p's IP header and the next eight bytes, which is all that RFC 792 asks for.
func (p *Packet) ShortQuote() []byte { return p.Raw[:int(p.headerLen)+icmpLen] }

// SetQuotedSource is SetSource for an IPv4 quote. That may be cut short, so its
// length is kept, and its transport checksum adjusted (RFC 1624) if it is there.
func (p *Packet) SetQuotedSource(addr netip.Addr, port uint16) {
	if int(be.Uint16(p.Raw[2:])) == len(p.Raw) {
		p.SetSource(addr, port)
		return
	}
	transport, source, portAt := p.Raw[p.headerLen:], addr.As4(), 4
	change := uint64(^p.Flow.SrcPort) + uint64(port)
	if p.Flow.Proto != evidence.ICMP {
		portAt, change = 0, change+uint64(^be.Uint32(p.Raw[12:]))+uint64(be.Uint32(source[:]))
	}
	copy(p.Raw[12:], source[:])
	be.PutUint16(transport[portAt:], port)
	sealIPv4Header(p.Raw)
	if at := checksumOffset(p.Flow.Proto); at+2 <= len(transport) {
		be.PutUint16(transport[at:], ^fold(uint64(^be.Uint16(transport[at:]))+change))
	}
	// The quote parsed before, and its lengths are unchanged.
	_ = p.ParseQuote(p.Raw)
}
