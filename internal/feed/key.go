package feed

import (
	"encoding/binary"
	"net/netip"
)

// A key is a prefix in a quarter of the room, with no pointer for the collector to follow. Keys sort as prefixes do.
// Its top bit marks IPv6, the next 56 are the address, and the last 7 the length.
type key uint64

const (
	// A shorter prefix is a part of a default route, and owns no address.
	shortestBits = 4
	// A host route is mostly a black hole. In a list of networks it would pass for the operator's word on who runs that router.
	longestBits4 = 31
	longestBits6 = 56

	lengthBits = 7
	ipv6Key    = key(1) << 63
)

// keyOf fails for a prefix that a feed passes over.
func keyOf(p netip.Prefix) (_ key, ok bool) {
	if p.Bits() < shortestBits || p.Bits() > longestBits(p.Addr()) || p.Addr().Is4In6() {
		return 0, false
	}
	addr := p.Masked().Addr().As16()
	if p.Addr().Is4() {
		return key(binary.BigEndian.Uint32(addr[12:]))<<lengthBits | key(p.Bits()), true
	}
	return ipv6Key | key(binary.BigEndian.Uint64(addr[:8])>>1) | key(p.Bits()), true
}

func longestBits(addr netip.Addr) int {
	if addr.Is4() {
		return longestBits4
	}
	return longestBits6
}

func (k key) prefix() netip.Prefix {
	var addr [16]byte
	bits := int(k % (1 << lengthBits))
	if k&ipv6Key == 0 {
		binary.BigEndian.PutUint32(addr[:], uint32(k>>lengthBits))
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(addr[:4])), bits)
	}
	binary.BigEndian.PutUint64(addr[:], uint64(k>>lengthBits)<<(lengthBits+1))
	return netip.PrefixFrom(netip.AddrFrom16(addr), bits)
}
