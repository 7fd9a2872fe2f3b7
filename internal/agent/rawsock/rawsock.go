// Package rawsock carries an agent's packets over the host's real network.
package rawsock

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// ErrPermission means that the process may not open raw sockets.
var ErrPermission = errors.New("raw sockets need the CAP_NET_RAW capability: run as root, or grant it with `sudo setcap cap_net_raw+ep` on this program")

// Options says which packets to receive. ICMP errors are, every answer to a SYN, and every datagram of STAMP's size.
type Options struct {
	// FirstPort and up are the ports that probes leave from.
	FirstPort uint16
	// ReflectPort is one more UDP port, or 0.
	ReflectPort uint16
	// Rate is the packets a second to make room for.
	Rate float64
	// Egresses are the ways out that wire.Egress gives.
	Egresses []Egress
	// Borrows lets packets leave with addresses that the host does not have.
	Borrows bool
}

// Source returns the address that the host would reach dst from, or the zero
// Addr if it has no route. It sends nothing.
func Source(dst netip.Addr) netip.Addr { return Egress{}.Source(dst) }

// Holds reports whether the host has an address, or may have.
func Holds(addr netip.Addr) bool {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
	if err == nil {
		_ = conn.Close() // It was only bound.
	}
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return false
	}
	// With ip_nonlocal_bind, any address can be bound.
	held, err := assigned()
	return err != nil || addr.IsLoopback() || slices.Contains(held, addr.WithZone(""))
}

// assigned lists the addresses of the host's interfaces.
func assigned() (addrs []netip.Addr, err error) {
	held, err := net.InterfaceAddrs()
	for _, a := range held {
		if prefix, ok := a.(*net.IPNet); ok {
			addr, _ := netip.AddrFromSlice(prefix.IP)
			addrs = append(addrs, addr.Unmap())
		}
	}
	return addrs, err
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
	held, err := assigned()
	for _, addr := range held {
		add(addr)
	}
	const most = 16
	return addrs[:min(len(addrs), most)], err
}
