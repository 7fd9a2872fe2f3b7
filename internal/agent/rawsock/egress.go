package rawsock

import (
	"net"
	"net/netip"
	"slices"
)

// Egress is what policy routing picks a way out by. The zero Egress is the way that any other packet takes.
type Egress struct {
	// With either source set, it sends only in the IP versions that have one.
	Src4, Src6 netip.Addr
	Mark       uint32
	DSCP       uint8
}

// Addrs lists the sources that are set.
func (e Egress) Addrs() []netip.Addr {
	return slices.DeleteFunc([]netip.Addr{e.Src4, e.Src6}, func(addr netip.Addr) bool { return !addr.IsValid() })
}

// Source returns the address to reach dst from, or the zero Addr if there is no route. It sends nothing.
func (e Egress) Source(dst netip.Addr) netip.Addr {
	switch {
	case !dst.IsValid():
		return dst
	case !e.Src4.IsValid() && !e.Src6.IsValid():
	case dst.Is4():
		return e.Src4
	default:
		return e.Src6
	}
	const discardPort = 9
	conn, err := (&net.Dialer{Control: e.control(dst.Is6())}).Dial("udp", netip.AddrPortFrom(dst, discardPort).String())
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().WithZone("")
}

// Fallback returns the source that e gets for want of a route of its own to dst, or the zero Addr if it has one.
func (e Egress) Fallback(dst netip.Addr) netip.Addr {
	if own := e.table(dst); own != 0 && own != (Egress{}).table(dst) {
		return netip.Addr{}
	}
	return Source(dst)
}
