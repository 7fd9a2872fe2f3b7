package packet

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
)

// AppendSegment appends a TCP segment of the flow f that has no data.
func AppendSegment(dst []byte, f *evidence.Flow, ttl uint8, seq, ack uint32, flags uint8) []byte {
	return appendTCP(dst, f, ttl, 0, seq, ack, flags)
}

// AppendProhibited appends a filter's "administratively prohibited", sent from
// the address from, about the packet original. Its kind is Unreachable.
func AppendProhibited(dst []byte, from netip.Addr, ttl uint8, original []byte) []byte {
	const codeV4, codeV6 = 13, 1
	start := len(dst)
	dst = AppendError(dst, Unreachable, from, ttl, original, nil)
	if from.Is4() {
		dst[start+ipv4Len+1] = codeV4
	} else {
		dst[start+ipv6Len+1] = codeV6
	}
	seal(dst[start:], evidence.ICMP)
	return dst
}

// BareChecksum is Checksum for the same packet with no TCP options. In a padded segment, zeros take their place.
// The emulator draws a packet's luck from it, so that a seed replays alike whatever options a program sends.
func (p *Packet) BareChecksum() uint16 {
	if p.Kind != Segment {
		return p.Checksum
	}
	options := p.Raw[p.headerLen+tcpLen : len(p.Raw)-len(p.Payload)]
	sum := int(p.Checksum) + len(options)/4<<12
	if len(p.Payload) == 0 {
		sum += len(options)
	}
	for word := range slices.Chunk(options, 2) {
		sum += int(be.Uint16(word))
	}
	return uint16(sum % 0xffff)
}
