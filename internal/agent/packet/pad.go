package packet

// SYNLen returns the length of an unpadded TCP probe.
func SYNLen(v6 bool) int {
	if v6 {
		return ipv6Len + tcpLen + mssLen
	}
	return ipv4Len + tcpLen + mssLen
}

// PadSegment lengthens the TCP packet b, which has no payload, to size bytes.
// Zeros add nothing to a checksum, so the cost does not grow with size.
func PadSegment(b []byte, size int) []byte {
	short := len(b)
	if size <= short {
		return b
	}
	b = append(b, make([]byte, size-short)...)
	checksum := b[sealIP(b)+16:]
	be.PutUint16(checksum, ^fold(uint64(^be.Uint16(checksum))+uint64(size-short))) // the pseudo-header holds the length
	return b
}

// NextHopMTU reports whether p says "fragmentation needed" or "packet too big".
// The MTU is 0 if the router is too old to give one.
func (p *Packet) NextHopMTU() (mtu int, tooBig bool) {
	if p.Kind != Unreachable && p.Kind != Other {
		return 0, false
	}
	header := p.Raw[p.headerLen:]
	if p.Flow.Src.Is4() {
		return int(be.Uint16(header[6:])), header[0] == 3 && header[1] == 4
	}
	return int(min(be.Uint32(header[4:]), 1<<16-1)), header[0] == 2
}
