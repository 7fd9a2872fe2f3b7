// Package packet builds and parses the IPv4 and IPv6 packets that probes and
// their replies are made of. Nothing here allocates: builders append to the
// caller's buffer, and parsed packets point into the bytes that they came from.
package packet

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"hopscope/internal/model/evidence"
)

var be = binary.BigEndian

const (
	ipv4Len = 20
	ipv6Len = 40
	udpLen  = 8
	tcpLen  = 20
	mssLen  = 4
	icmpLen = 8

	protoICMPv6 = 58
)

// Kind is what a packet is, in terms common to both IP versions.
type Kind uint8

// The kinds. Other is an ICMP message that probing has no use for.
const (
	Other Kind = iota
	Datagram
	Segment
	EchoRequest
	EchoReply
	TimeExceeded
	PortUnreachable
	// Unreachable is any other refusal: no route, no host, or a filter.
	Unreachable
)

// IsError reports whether packets of this kind quote the packet that caused them.
func (k Kind) IsError() bool { return k >= TimeExceeded }

// TCP flags.
const (
	SYN = 0x02
	RST = 0x04
	ACK = 0x10
)

// Reasons that a packet cannot be parsed.
var (
	ErrTruncated   = errors.New("packet is shorter than its headers say")
	ErrVersion     = errors.New("packet is neither IPv4 nor IPv6")
	ErrFragment    = errors.New("packet is a fragment")
	ErrUnsupported = errors.New("packet is not UDP, TCP or ICMP")
)

// Packet is a parsed packet. Its slices point into the parsed bytes.
type Packet struct {
	// Flow holds an echo's identifier and checksum as its ports. Other ICMP has none.
	Flow evidence.Flow
	// Raw is the whole packet, without link-layer padding.
	Raw []byte
	// Payload follows the transport header. In an ICMP error it is the quote
	// and any extensions.
	Payload []byte
	// Seq is a TCP or echo sequence number.
	Seq, Ack uint32
	// IPID is 0 in IPv6.
	IPID     uint16
	Checksum uint16
	Kind     Kind
	TTL      uint8
	TCPFlags uint8

	headerLen uint8
}

// Parse reads a whole packet. Checksums are left to Verify.
func (p *Packet) Parse(b []byte) error { return p.parse(b, false) }

// ParseQuote reads the Payload of an ICMP error, which may stop eight bytes
// into the transport header.
func (p *Packet) ParseQuote(b []byte) error { return p.parse(b, true) }

func (p *Packet) parse(b []byte, quoted bool) error {
	*p = Packet{}
	if len(b) < ipv4Len {
		return ErrTruncated
	}
	var length int
	var err error
	switch b[0] >> 4 {
	case 4:
		length, err = p.parseIPv4(b)
	case 6:
		length, err = p.parseIPv6(b)
	default:
		err = ErrVersion
	}
	if err != nil {
		return err
	}
	if quoted {
		length = min(length, len(b))
	}
	if length > len(b) || length < int(p.headerLen)+udpLen {
		return ErrTruncated
	}
	p.Raw = b[:length]
	return p.parseTransport(p.Raw[p.headerLen:], quoted)
}

func (p *Packet) parseIPv4(b []byte) (length int, err error) {
	p.headerLen = b[0] & 0x0f * 4
	if p.headerLen < ipv4Len {
		return 0, ErrTruncated
	}
	const moreFragmentsAndOffset = 0x3fff
	if be.Uint16(b[6:])&moreFragmentsAndOffset != 0 {
		return 0, ErrFragment
	}
	p.IPID, p.TTL = be.Uint16(b[4:]), b[8]
	p.Flow.Class, p.Flow.Proto = b[1], evidence.Proto(b[9])
	p.Flow.Src = netip.AddrFrom4([4]byte(b[12:]))
	p.Flow.Dst = netip.AddrFrom4([4]byte(b[16:]))
	return int(be.Uint16(b[2:])), nil
}

func (p *Packet) parseIPv6(b []byte) (length int, err error) {
	if len(b) < ipv6Len {
		return 0, ErrTruncated
	}
	switch b[6] {
	case protoICMPv6:
		p.Flow.Proto = evidence.ICMP
	case uint8(evidence.ICMP):
		return 0, ErrUnsupported
	default:
		p.Flow.Proto = evidence.Proto(b[6])
	}
	first := be.Uint32(b)
	p.headerLen, p.TTL = ipv6Len, b[7]
	p.Flow.Class, p.Flow.Label = uint8(first>>20), first&MaxLabel
	p.Flow.Src = netip.AddrFrom16([16]byte(b[8:]))
	p.Flow.Dst = netip.AddrFrom16([16]byte(b[24:]))
	return ipv6Len + int(be.Uint16(b[4:])), nil
}

// MaxLabel is the largest IPv6 flow label.
const MaxLabel = 1<<20 - 1

func (p *Packet) parseTransport(b []byte, quoted bool) error {
	switch p.Flow.Proto {
	case evidence.UDP:
		p.Kind, p.Checksum, p.Payload = Datagram, be.Uint16(b[6:]), b[udpLen:]
	case evidence.TCP:
		p.Kind, p.Seq = Segment, be.Uint32(b[4:])
		if len(b) >= tcpLen && b[12]>>4*4 >= tcpLen && len(b) >= int(b[12]>>4*4) {
			p.Ack, p.TCPFlags, p.Checksum = be.Uint32(b[8:]), b[13], be.Uint16(b[16:])
			p.Payload = b[b[12]>>4*4:]
		} else if !quoted {
			return ErrTruncated
		}
	case evidence.ICMP:
		p.Kind, p.Checksum, p.Payload = icmpKind(p.Flow.Src.Is6(), b[0], b[1]), be.Uint16(b[2:]), b[icmpLen:]
		if p.Kind == EchoRequest || p.Kind == EchoReply {
			p.Flow.SrcPort, p.Flow.DstPort, p.Seq = be.Uint16(b[4:]), p.Checksum, uint32(be.Uint16(b[6:]))
		}
		return nil
	default:
		return ErrUnsupported
	}
	p.Flow.SrcPort, p.Flow.DstPort = be.Uint16(b), be.Uint16(b[2:])
	return nil
}

// Verify reports whether a whole packet's checksums are right.
func (p *Packet) Verify() bool {
	v4 := p.Flow.Src.Is4()
	if v4 && fold(sum(0, p.Raw[:p.headerLen])) != 0xffff {
		return false
	}
	if v4 && p.Kind == Datagram && p.Checksum == 0 {
		return true
	}
	return transportChecksum(p.Raw, int(p.headerLen)) == 0
}
