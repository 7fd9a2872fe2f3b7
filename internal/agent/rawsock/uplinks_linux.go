package rawsock

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Linux routes a raw socket's packets with no protocol and no ports, so all probes to a target would take one member
// of a multipath route, and match no rule on those. The kernel is therefore asked which way a connection would take.

// routesLast is how long an answer is kept. A failed send ends that sooner.
const routesLast = 5 * time.Second

// nextHop is a way out of the host. The zero value leaves the choice to the kernel.
type nextHop struct {
	device  uint32
	gateway netip.Addr
	// routeAs, if set, is a destination whose datagrams the kernel sends this way. Nothing is sent to it.
	routeAs netip.Addr
}

// uplinks asks the kernel for routes, and remembers the answers.
type uplinks struct {
	egress Egress
	fd     int
	buf    []byte
	until  clock.Time
	// usual is the way that the kernel would pick by itself, or the zero value for a multipath route.
	usual    map[[2]netip.Addr]nextHop
	chosen   map[evidence.Flow]nextHop
	standIns map[route]netip.Addr
}

type route struct {
	nextHop
	src, dst netip.Addr
}

func openUplinks(e Egress) (*uplinks, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("netlink: %w", err)
	}
	return &uplinks{
		egress: e, fd: fd, buf: make([]byte, 8192),
		usual: map[[2]netip.Addr]nextHop{}, chosen: map[evidence.Flow]nextHop{}, standIns: map[route]netip.Addr{},
	}, nil
}

func (u *uplinks) close() error { return unix.Close(u.fd) }

// forget drops the answers after a send by hop has failed, unless the kernel chose that way.
func (u *uplinks) forget(hop nextHop) {
	if hop != (nextHop{}) {
		u.until = 0
	}
}

// choose returns the way out that a connection with the packet's addresses and ports would take.
func (u *uplinks) choose(now clock.Time, b []byte) nextHop {
	var p packet.Packet
	if p.Parse(b) != nil || p.Flow.Proto == evidence.ICMP {
		return nextHop{}
	}
	if now >= u.until {
		u.until = now.Add(routesLast)
		clear(u.usual)
		clear(u.chosen)
		clear(u.standIns)
	}
	hop, known := u.chosen[p.Flow]
	if !known {
		if hop, _ = u.lookUp(&p.Flow, 0); hop == u.usualWay(p.Flow.Src, p.Flow.Dst) {
			hop = nextHop{}
		} else if hop.gateway.IsValid() {
			hop.routeAs = u.standIn(hop, p.Flow.Src, p.Flow.Dst)
		}
		u.chosen[p.Flow] = hop
	}
	return hop
}

func (u *uplinks) usualWay(src, dst netip.Addr) nextHop {
	hop, known := u.usual[[2]netip.Addr{src, dst}]
	if bare := (evidence.Flow{Src: src, Dst: dst}); !known {
		if _, multipath := u.lookUp(&bare, unix.RTM_F_FIB_MATCH); !multipath {
			hop, _ = u.lookUp(&bare, 0)
		}
		u.usual[[2]netip.Addr{src, dst}] = hop
	}
	return hop
}

// standIn returns hop's routeAs. A socket cannot be given a gateway of the other IP version, or one that is itself reached by a gateway.
func (u *uplinks) standIn(hop nextHop, src, dst netip.Addr) netip.Addr {
	key := route{hop, src, dst}
	addr, known := u.standIns[key]
	if !known {
		if hop.gateway.Is6() != dst.Is6() || u.isIndirect(src, hop.gateway) {
			addr = u.routedBy(hop, src, dst)
		}
		u.standIns[key] = addr
	}
	return addr
}

func (u *uplinks) isIndirect(src, dst netip.Addr) bool {
	if dst.Is6() && dst.IsLinkLocalUnicast() {
		return false
	}
	hop, _ := u.lookUp(&evidence.Flow{Src: src, Dst: dst}, 0)
	return hop.gateway.IsValid()
}

// routedBy finds an address near dst that hashes to hop.
func (u *uplinks) routedBy(hop nextHop, src, dst netip.Addr) netip.Addr {
	const tries = 64
	for i := range byte(tries) {
		near, f := dst.AsSlice(), evidence.Flow{Src: src, Proto: evidence.UDP}
		near[len(near)-1] ^= i
		f.Dst, _ = netip.AddrFromSlice(near)
		if way, _ := u.lookUp(&f, 0); way == hop {
			return f.Dst
		}
	}
	return netip.Addr{}
}

// lookUp is `ip route get`, or with RTM_F_FIB_MATCH gives the whole route. If it fails, so will the send.
func (u *uplinks) lookUp(f *evidence.Flow, flags uint32) (hop nextHop, multipath bool) {
	const nexthopID = 30 // RTA_NH_ID, which may stand for a group
	for _, a := range u.ask(f, flags) {
		switch a.Attr.Type {
		case unix.RTA_OIF:
			hop.device = binary.NativeEndian.Uint32(a.Value)
		case unix.RTA_GATEWAY:
			hop.gateway, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_VIA:
			hop.gateway, _ = netip.AddrFromSlice(a.Value[2:]) // Its family comes first.
		case unix.RTA_MULTIPATH, nexthopID:
			multipath = true
		}
	}
	return hop, multipath
}

// ask returns the attributes of f's route, or nil.
func (u *uplinks) ask(f *evidence.Flow, flags uint32) []syscall.NetlinkRouteAttr {
	// The kernel answers within the write.
	if _, err := unix.Write(u.fd, appendRouteRequest(u.buf[:0], f, u.egress, flags)); err != nil {
		return nil
	}
	n, err := unix.Read(u.fd, u.buf)
	if err != nil {
		return nil
	}
	messages, _ := syscall.ParseNetlinkMessage(u.buf[:n])
	if len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWROUTE {
		return nil
	}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&messages[0])
	return attributes
}

// table returns the routing table that holds e's route to dst, or 0.
func (e Egress) table(dst netip.Addr) uint32 {
	u, err := openUplinks(e)
	if err != nil {
		return 0
	}
	defer unix.Close(u.fd)
	f := evidence.Flow{Src: netip.PrefixFrom(dst, 0).Masked().Addr(), Dst: dst, Proto: evidence.UDP}
	for _, a := range u.ask(&f, unix.RTM_F_LOOKUP_TABLE) {
		if a.Attr.Type == unix.RTA_TABLE {
			return binary.NativeEndian.Uint32(a.Value)
		}
	}
	return 0
}

func appendRouteRequest(b []byte, f *evidence.Flow, e Egress, flags uint32) []byte {
	host, family, bits := binary.NativeEndian, byte(unix.AF_INET), byte(f.Dst.BitLen())
	icmp := byte(unix.IPPROTO_ICMP)
	if f.Dst.Is6() {
		family, icmp = unix.AF_INET6, unix.IPPROTO_ICMPV6
	}
	b = host.AppendUint16(host.AppendUint16(host.AppendUint32(b, 0), unix.RTM_GETROUTE), unix.NLM_F_REQUEST)
	b = host.AppendUint32(append(host.AppendUint64(b, 0), family, bits, bits, e.DSCP<<2, 0, 0, 0, 0), flags)
	add := func(kind uint16, value []byte) {
		b = append(host.AppendUint16(host.AppendUint16(b, uint16(unix.SizeofRtAttr+len(value))), kind), value...)
		b = append(b, make([]byte, -len(b)&3)...)
	}
	add(unix.RTA_SRC, f.Src.AsSlice())
	add(unix.RTA_DST, f.Dst.AsSlice())
	add(unix.RTA_MARK, host.AppendUint32(nil, e.Mark))
	// Only TCP, UDP and ICMP can be asked about, so ICMP stands for a raw packet.
	add(unix.RTA_IP_PROTO, []byte{cmp.Or(byte(f.Proto), icmp)})
	add(unix.RTA_SPORT, binary.BigEndian.AppendUint16(nil, f.SrcPort))
	add(unix.RTA_DPORT, binary.BigEndian.AppendUint16(nil, f.DstPort))
	host.PutUint32(b, uint32(len(b)))
	return b
}
