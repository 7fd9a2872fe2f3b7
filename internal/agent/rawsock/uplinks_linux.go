package rawsock

import (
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

// Linux routes a raw socket's packets as if both ports were 0, so all probes to a target would take
// one member of a multipath route. For such routes the kernel is asked which a connection would take.

// routesLast is how long an answer is kept. A failed send ends that sooner.
const routesLast = 5 * time.Second

// nextHop is a member of a multipath route. The zero value leaves the choice to the kernel.
type nextHop struct {
	device  uint32
	gateway netip.Addr
}

// uplinks asks the kernel for routes, and remembers the answers.
type uplinks struct {
	fd        int
	buf       []byte
	until     clock.Time
	multipath map[[2]netip.Addr]bool
	chosen    map[evidence.Flow]nextHop
}

func openUplinks() (*uplinks, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("netlink: %w", err)
	}
	return &uplinks{fd: fd, buf: make([]byte, 8192), multipath: map[[2]netip.Addr]bool{}, chosen: map[evidence.Flow]nextHop{}}, nil
}

func (u *uplinks) close() error { return unix.Close(u.fd) }

func (u *uplinks) forget() {
	if len(u.chosen) > 0 {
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
		clear(u.multipath)
		clear(u.chosen)
	}
	ends := [2]netip.Addr{p.Flow.Src, p.Flow.Dst}
	multipath, known := u.multipath[ends]
	if !known {
		_, multipath = u.lookUp(&p.Flow, unix.RTM_F_FIB_MATCH)
		u.multipath[ends] = multipath
	}
	if !multipath {
		return nextHop{}
	}
	hop, known := u.chosen[p.Flow]
	if !known {
		hop, _ = u.lookUp(&p.Flow, 0)
		u.chosen[p.Flow] = hop
	}
	return hop
}

// lookUp is `ip route get`, or with RTM_F_FIB_MATCH gives the whole route. If it fails, so will the send.
func (u *uplinks) lookUp(f *evidence.Flow, flags uint32) (hop nextHop, multipath bool) {
	const nexthopID = 30 // RTA_NH_ID, which may stand for a group
	// The kernel answers within the write.
	if _, err := unix.Write(u.fd, appendRouteRequest(u.buf[:0], f, flags)); err != nil {
		return hop, false
	}
	n, err := unix.Read(u.fd, u.buf)
	if err != nil {
		return hop, false
	}
	messages, _ := syscall.ParseNetlinkMessage(u.buf[:n])
	if len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWROUTE {
		return hop, false
	}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&messages[0])
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.RTA_OIF:
			hop.device = binary.NativeEndian.Uint32(a.Value)
		case unix.RTA_GATEWAY:
			hop.gateway, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_MULTIPATH, nexthopID:
			multipath = true
		}
	}
	return hop, multipath
}

func appendRouteRequest(b []byte, f *evidence.Flow, flags uint32) []byte {
	host, family, bits := binary.NativeEndian, byte(unix.AF_INET), byte(f.Dst.BitLen())
	if f.Dst.Is6() {
		family = unix.AF_INET6
	}
	b = host.AppendUint16(host.AppendUint16(host.AppendUint32(b, 0), unix.RTM_GETROUTE), unix.NLM_F_REQUEST)
	b = host.AppendUint32(append(host.AppendUint64(b, 0), family, bits, bits, 0, 0, 0, 0, 0), flags)
	add := func(kind uint16, value []byte) {
		b = append(host.AppendUint16(host.AppendUint16(b, uint16(unix.SizeofRtAttr+len(value))), kind), value...)
		b = append(b, make([]byte, -len(b)&3)...)
	}
	add(unix.RTA_SRC, f.Src.AsSlice())
	add(unix.RTA_DST, f.Dst.AsSlice())
	add(unix.RTA_IP_PROTO, []byte{byte(f.Proto)})
	add(unix.RTA_SPORT, binary.BigEndian.AppendUint16(nil, f.SrcPort))
	add(unix.RTA_DPORT, binary.BigEndian.AppendUint16(nil, f.DstPort))
	host.PutUint32(b, uint32(len(b)))
	return b
}
