package packet

import (
	"net/netip"

	"hopscope/internal/model/evidence"
)

// appendIP appends an IP header whose length and checksum are left for seal.
func appendIP(dst []byte, f *evidence.Flow, ttl uint8, id uint16) []byte {
	if f.Src.Is4() {
		const dontFragment = 0x40
		s, d := f.Src.As4(), f.Dst.As4()
		return append(dst, 0x45, f.Class, 0, 0, byte(id>>8), byte(id), dontFragment, 0,
			ttl, byte(f.Proto), 0, 0, s[0], s[1], s[2], s[3], d[0], d[1], d[2], d[3])
	}
	next := byte(f.Proto)
	if f.Proto == evidence.ICMP {
		next = protoICMPv6
	}
	s, d := f.Src.As16(), f.Dst.As16()
	dst = be.AppendUint32(dst, 6<<28|uint32(f.Class)<<20|f.Label&MaxLabel)
	dst = append(dst, 0, 0, next, ttl)
	return append(append(dst, s[:]...), d[:]...)
}

func appendUDP(dst []byte, f *evidence.Flow, ttl uint8, id uint16, payloadLen int) []byte {
	dst = appendIP(dst, f, ttl, id)
	return be.AppendUint64(dst, uint64(f.SrcPort)<<48|uint64(f.DstPort)<<32|uint64(udpLen+payloadLen)<<16)
}

func appendTCP(dst []byte, f *evidence.Flow, ttl uint8, id uint16, seq, ack uint32, flags uint8) []byte {
	window := uint16(1024)
	if f.Src.Is6() && id != 0 {
		window = id // IPv6 has no other place for the spare copy.
	}
	start := len(dst)
	dst = appendIP(dst, f, ttl, id)
	dst = be.AppendUint64(dst, uint64(f.SrcPort)<<48|uint64(f.DstPort)<<32|uint64(seq))
	dst = be.AppendUint32(dst, ack)
	offset := len(dst)
	dst = append(dst, tcpLen/4<<4, flags, byte(window>>8), byte(window), 0, 0, 0, 0)
	if flags == SYN {
		// Filters against floods drop a SYN with no MSS, and spare real traffic.
		const kindMSS, ethernet = 2, 1500
		dst[offset] = (tcpLen + mssLen) / 4 << 4
		dst = be.AppendUint16(append(dst, kindMSS, mssLen), uint16(ethernet-(len(dst)-start)))
	}
	seal(dst[start:], evidence.TCP)
	return dst
}

// AppendProbe appends a UDP datagram, TCP SYN or echo request of the flow f.
// Only fields that routers do not hash depend on id, which must be neither 0
// nor 0xffff: UDP checksums cannot hold both. ProbeID reads it back.
func AppendProbe(dst []byte, f *evidence.Flow, ttl uint8, id uint16) []byte {
	start := len(dst)
	switch f.Proto {
	case evidence.TCP:
		return AppendSYN(dst, f, ttl, id, uint32(id))
	case evidence.UDP:
		dst = appendTail(be.AppendUint16(appendUDP(dst, f, ttl, id, udpPayload), id), f)
		sealAs(dst[start:], f.Proto, id, len(dst)-start-2)
	default:
		dst = appendICMP(appendIP(dst, f, ttl, id), f.Src.Is6(), EchoRequest, uint32(f.SrcPort)<<16|uint32(id))
		dst = appendTail(dst, f)
		sealAs(dst[start:], f.Proto, f.DstPort, len(dst)-start-2)
	}
	return dst
}

// A UDP probe's payload is its id and a tail. An echo's is only the tail.
const (
	tailLen    = 4
	udpPayload = 2 + tailLen
)

// appendTail appends a spare copy of the source port, and two bytes that steer the checksum.
func appendTail(dst []byte, f *evidence.Flow) []byte {
	return be.AppendUint32(dst, uint32(f.SrcPort)<<16)
}

// RestorePort undoes a NAT's change to the source port of a quoted UDP probe, or to the
// identifier of a quoted echo or its reply, if the spare copy is there.
func (p *Packet) RestorePort() {
	n := len(p.Payload)
	if p.Kind == Datagram && n == udpPayload || (p.Kind == EchoRequest || p.Kind == EchoReply) && n == tailLen {
		p.Flow.SrcPort = be.Uint16(p.Payload[n-tailLen:])
	}
}

// AppendSYN is AppendProbe for TCP. ProbeID reads the low half of seq.
func AppendSYN(dst []byte, f *evidence.Flow, ttl uint8, id uint16, seq uint32) []byte {
	return appendTCP(dst, f, ttl, id, seq, 0, SYN)
}

// ProbeID returns the id of the probe that p is, or that p answers by echo
// reply or TCP acknowledgement. It is 0 if p carries none.
func (p *Packet) ProbeID() uint16 {
	switch p.Kind {
	case EchoRequest, EchoReply:
		return uint16(p.Seq)
	case Segment:
		if p.TCPFlags&ACK != 0 {
			return uint16(p.Ack - 1)
		}
		return uint16(p.Seq)
	case Datagram:
		return p.Checksum
	}
	return 0
}

// SpareID returns a second copy of a quoted probe's id, for when a NAT or a firewall has
// rewritten the first. It is 0 if the quote holds none.
func (p *Packet) SpareID() uint16 {
	if p.Flow.Src.Is6() && p.Kind == Datagram && len(p.Payload) == udpPayload {
		return be.Uint16(p.Payload)
	}
	if transport := p.Raw[p.headerLen:]; p.Flow.Src.Is6() && p.Kind == Segment && len(transport) >= tcpLen {
		return be.Uint16(transport[14:])
	}
	return p.IPID
}

// AppendAnswer appends what a host with no open port answers to p: an echo
// reply, a TCP reset or a port unreachable. If p earns none, dst is unchanged.
func AppendAnswer(dst []byte, p *Packet, ttl uint8) []byte {
	back := p.Flow.Mirror()
	switch {
	case p.Kind == Datagram:
		return AppendError(dst, PortUnreachable, back.Src, ttl, p.Raw, nil)
	case p.Kind == Segment && p.TCPFlags&(SYN|RST|ACK) == SYN:
		return appendTCP(dst, &back, ttl, 0, 0, p.Seq+1+uint32(len(p.Payload)), RST|ACK)
	case p.Kind == EchoRequest:
		start := len(dst)
		dst = appendICMP(appendIP(dst, &back, ttl, 0), back.Src.Is6(), EchoReply, uint32(p.Flow.SrcPort)<<16|p.Seq)
		dst = append(dst, p.Payload...)
		seal(dst[start:], evidence.ICMP)
	}
	return dst
}

// SetTTL changes the TTL of b, a packet that Parse accepts.
func SetTTL(b []byte, ttl uint8) {
	if b[0]>>4 == 6 {
		b[7] = ttl
		return
	}
	b[8] = ttl
	sealIPv4Header(b)
}

// SetSource rewrites the source of a whole packet and mends its checksums, as a
// NAT does. For an echo, port is the identifier.
func (p *Packet) SetSource(addr netip.Addr, port uint16) {
	p.Flow.Src, p.Flow.SrcPort = addr, port
	transport := p.Raw[p.headerLen:]
	if addr.Is4() {
		*(*[4]byte)(p.Raw[12:]) = addr.As4()
	} else {
		*(*[16]byte)(p.Raw[8:]) = addr.As16()
	}
	switch p.Kind {
	case Datagram, Segment:
		be.PutUint16(transport, port)
	case EchoRequest, EchoReply:
		be.PutUint16(transport[4:], port)
	}
	seal(p.Raw, p.Flow.Proto)
	p.Checksum = be.Uint16(transport[checksumOffset(p.Flow.Proto):])
	if p.Kind == EchoRequest || p.Kind == EchoReply {
		p.Flow.DstPort = p.Checksum
	}
}
