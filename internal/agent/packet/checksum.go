package packet

import "hopscope/internal/model/evidence"

// sum adds b to a running Internet checksum (RFC 1071).
func sum(total uint64, b []byte) uint64 {
	for ; len(b) >= 4; b = b[4:] {
		total += uint64(be.Uint32(b))
	}
	for i, c := range b {
		total += uint64(c) << (8 - i%2*8)
	}
	return total
}

func fold(total uint64) uint16 {
	total = total>>32 + total&0xffffffff
	total = total>>16 + total&0xffff
	total = total>>16 + total&0xffff
	return uint16(total>>16 + total&0xffff)
}

// transportChecksum is the checksum of all that follows the IP header, with the
// pseudo-header where one applies. It is 0 for a packet that is already right.
func transportChecksum(b []byte, headerLen int) uint16 {
	total := sum(0, b[headerLen:])
	length := uint64(len(b) - headerLen)
	if b[0]>>4 == 6 {
		total = sum(total, b[8:ipv6Len]) + length + uint64(b[6])
	} else if evidence.Proto(b[9]) != evidence.ICMP {
		total = sum(total, b[12:ipv4Len]) + length + uint64(b[9])
	}
	return ^fold(total)
}

func checksumOffset(proto evidence.Proto) int {
	switch proto {
	case evidence.UDP:
		return 6
	case evidence.TCP:
		return 16
	default:
		return 2
	}
}

// seal fills in the lengths and checksums of the packet b.
func seal(b []byte, proto evidence.Proto) {
	headerLen := sealIP(b)
	field := b[headerLen+checksumOffset(proto):]
	be.PutUint16(field, 0)
	checksum := transportChecksum(b, headerLen)
	if checksum == 0 && proto == evidence.UDP {
		checksum = 0xffff // 0 would mean none
	}
	be.PutUint16(field, checksum)
}

// sealAs is seal with a chosen checksum, made right by overwriting the two
// bytes at the even offset steer.
func sealAs(b []byte, proto evidence.Proto, checksum uint16, steer int) {
	headerLen := sealIP(b)
	be.PutUint16(b[headerLen+checksumOffset(proto):], checksum)
	be.PutUint16(b[steer:], 0)
	be.PutUint16(b[steer:], transportChecksum(b, headerLen))
}

func sealIP(b []byte) (headerLen int) {
	if b[0]>>4 == 6 {
		be.PutUint16(b[4:], uint16(len(b)-ipv6Len))
		return ipv6Len
	}
	be.PutUint16(b[2:], uint16(len(b)))
	return sealIPv4Header(b)
}

func sealIPv4Header(b []byte) (headerLen int) {
	headerLen = int(b[0] & 0x0f * 4)
	be.PutUint16(b[10:], 0)
	be.PutUint16(b[10:], ^fold(sum(0, b[:headerLen])))
	return headerLen
}

// FinishChecksum sets the transport checksum of the packet b, for when the kernel vouches
// for it: a virtual link leaves the sum to a network card that the packet never meets.
func FinishChecksum(b []byte) {
	var p Packet
	if p.Parse(b) != nil {
		return
	}
	field := p.Raw[int(p.headerLen)+checksumOffset(p.Flow.Proto):]
	be.PutUint16(field, 0)
	be.PutUint16(field, transportChecksum(p.Raw, int(p.headerLen)))
}
