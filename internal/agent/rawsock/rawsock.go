// Package rawsock carries an agent's packets over the host's real network.
package rawsock

import (
	"errors"
	"net"
	"net/netip"
	"slices"
)

// ErrPermission means that the process may not open raw sockets.
var ErrPermission = errors.New("raw sockets need the CAP_NET_RAW capability: run as root, or grant it with `sudo setcap cap_net_raw+ep` on this program")

// Options says which packets to receive. All ICMP is, every answer to a SYN, and every datagram of STAMP's size.
type Options struct {
	// FirstPort and up are the ports that probes leave from.
	FirstPort uint16
	// ReflectPort is one more UDP port, or 0.
	ReflectPort uint16
	// Rate is the packets a second to make room for.
	Rate float64
}

// Source returns the address that the host would reach dst from, or the zero
// Addr if it has no route. It sends nothing.
func Source(dst netip.Addr) netip.Addr {
	const discardPort = 9
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(dst, discardPort)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().WithZone("")
}

// Addrs lists the host's addresses that other machines might reach. The ones
// that it would use toward the given destinations come first, then those of its
// default routes.
func Addrs(toward []netip.Addr) ([]netip.Addr, error) {
	var addrs []netip.Addr
	add := func(addr netip.Addr) {
		if addr.IsGlobalUnicast() && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	// Documentation addresses have no route of their own.
	for _, dst := range append(slices.Clip(toward), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")) {
		add(Source(dst))
	}
	held, err := net.InterfaceAddrs()
	for _, a := range held {
		if prefix, ok := a.(*net.IPNet); ok {
			addr, _ := netip.AddrFromSlice(prefix.IP)
			add(addr.Unmap())
		}
	}
	const most = 16
	return addrs[:min(len(addrs), most)], err
}
