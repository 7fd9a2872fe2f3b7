package rawsock

import (
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/agent/wire"
	"hopscope/internal/model/clock"
)

// conn sends through raw IP sockets, so the kernel routes each packet, and
// receives through packet sockets, which alone give whole IPv6 packets.
type conn struct {
	// out4 and out6 are -1 if the host lacks that IP version.
	out4, out6 int
	to4        unix.SockaddrInet4
	to6        unix.SockaddrInet6
	rings      []*ring
	uplinks    *uplinks
	sendError  error
}

// Open opens the sockets, in the calling thread's network namespace.
func Open(o Options) (wire.Conn, error) {
	c := &conn{out4: -1, out6: -1}
	err := errors.Join(c.open(&c.out4, unix.AF_INET, unix.ETH_P_IP, o), c.open(&c.out6, unix.AF_INET6, unix.ETH_P_IPV6, o))
	if err == nil {
		c.uplinks, err = openUplinks()
	}
	if err == nil {
		return c, nil
	}
	c.Close()
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
		return nil, ErrPermission
	}
	return nil, fmt.Errorf("open raw sockets: %w", err)
}

func (c *conn) open(out *int, family int, etherType uint16, o Options) error {
	fd, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if errors.Is(err, unix.EAFNOSUPPORT) {
		return nil
	}
	if err != nil {
		return err
	}
	*out = fd
	// Without this the kernel hides that a full queue has dropped a packet.
	level, option := unix.IPPROTO_IP, unix.IP_RECVERR
	if family == unix.AF_INET6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVERR
	}
	if err := errors.Join(unix.SetsockoptInt(fd, level, option, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20)); err != nil {
		return err
	}
	r, err := openRing(etherType, filter(family == unix.AF_INET6, o), o.Rate)
	if err == nil {
		c.rings = append(c.rings, r)
	}
	return err
}

// Send makes one system call for each packet, so that a failure is known at once.
// The kernel does not route by the header's source unless told it, and a host with two uplinks picks one by that.
func (c *conn) Send(at clock.Time, b []byte) bool {
	var err error
	if hop := c.uplinks.choose(at, b); b[0]>>4 == 4 {
		if c.to4.Addr = [4]byte(b[16:]); hop.gateway.Is4() {
			c.to4.Addr = hop.gateway.As4()
		}
		err = unix.Sendmsg(c.out4, b, unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(hop.device), Spec_dst: [4]byte(b[12:])}), &c.to4, 0)
	} else {
		if c.to6.Addr, c.to6.ZoneId = [16]byte(b[24:]), hop.device; hop.gateway.Is6() {
			c.to6.Addr = hop.gateway.As16()
		}
		err = unix.Sendmsg(c.out6, b, unix.PktInfo6(&unix.Inet6Pktinfo{Ifindex: hop.device, Addr: [16]byte(b[8:])}), &c.to6, 0)
	}
	if err != nil {
		c.sendError = err
		c.uplinks.forget()
	}
	return err == nil
}

// SendError is why Send last failed.
func (c *conn) SendError() error { return c.sendError }

func (c *conn) Flush() {}

func (c *conn) Receive(handle func(clock.Time, []byte)) {
	for _, r := range c.rings {
		r.receive(handle)
	}
}

func (c *conn) Dropped() (n uint64) {
	for _, r := range c.rings {
		n += r.dropped()
	}
	return n
}

func (c *conn) Close() (err error) {
	for _, r := range c.rings {
		err = errors.Join(err, r.close())
	}
	if c.uplinks != nil {
		err = errors.Join(err, c.uplinks.close())
	}
	for _, fd := range []int{c.out4, c.out6} {
		if fd >= 0 {
			err = errors.Join(err, unix.Close(fd))
		}
	}
	*c = conn{out4: -1, out6: -1}
	return err
}

// filter passes ICMP but for other programs' pings, and UDP and TCP to the agent's ports, if addressed to this host. It comes
// before the host's own NAT has put a port back, so it also passes any answer to a SYN, and datagrams of STAMP's size.
func filter(v6 bool, o Options) []bpf.Instruction {
	const udpHeaderLen = 8
	protoAt, icmp := uint32(9), uint32(unix.IPPROTO_ICMP)
	echoReply, echoRequest := uint32(0), uint32(8)
	var headerLen bpf.Instruction = bpf.LoadMemShift{Off: 0}
	if v6 {
		echoReply, echoRequest = 129, 128
		protoAt, icmp, headerLen = 6, unix.IPPROTO_ICMPV6, bpf.LoadConstant{Dst: bpf.RegX, Val: 40}
	}
	return []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Val: unix.PACKET_HOST, SkipFalse: 21},
		headerLen,
		bpf.LoadAbsolute{Off: protoAt, Size: 1},
		bpf.JumpIf{Val: icmp, SkipFalse: 7},
		bpf.LoadIndirect{Off: 0, Size: 1},
		bpf.JumpIf{Val: echoReply, SkipFalse: 4},
		bpf.LoadIndirect{Off: 4, Size: 2}, // the identifier, and then its spare copy
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(o.FirstPort), SkipTrue: 13},
		bpf.LoadIndirect{Off: 8, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(o.FirstPort), SkipTrue: 11, SkipFalse: 12},
		bpf.JumpIf{Val: echoRequest, SkipTrue: 11, SkipFalse: 10},
		bpf.JumpIf{Val: unix.IPPROTO_UDP, SkipFalse: 2},
		bpf.LoadIndirect{Off: 4, Size: 2},
		bpf.JumpIf{Val: udpHeaderLen + packet.StampLen, SkipTrue: 7, SkipFalse: 4},
		bpf.JumpIf{Val: unix.IPPROTO_TCP, SkipFalse: 7},
		bpf.LoadIndirect{Off: 13, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: packet.ACK, SkipFalse: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: packet.SYN | packet.RST, SkipTrue: 3},
		bpf.LoadIndirect{Off: 2, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(o.FirstPort), SkipTrue: 1},
		bpf.JumpIf{Val: uint32(o.ReflectPort), SkipFalse: 1},
		bpf.RetConstant{Val: frameSize},
		bpf.RetConstant{Val: 0},
	}
}

// Reserve binds a UDP port and discards what comes to it. The packets still
// reach a Conn, and the kernel no longer refuses them.
func Reserve(port uint16) (io.Closer, error) {
	sink, err := net.ListenUDP("udp", &net.UDPAddr{Port: int(port)})
	if err != nil {
		return nil, err
	}
	// The socket is never read, so keep what piles up in it small.
	return sink, sink.SetReadBuffer(1)
}
