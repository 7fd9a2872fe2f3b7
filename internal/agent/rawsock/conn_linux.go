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
	// sender is the first of senders, and the egresses follow.
	*sender
	senders []*sender
	rings   []*ring
}

// Open opens the sockets, in the calling thread's network namespace.
func Open(o Options) (wire.Conn, error) {
	c := new(conn)
	err := c.open(o)
	if err == nil {
		return c, nil
	}
	c.Close()
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
		return nil, ErrPermission
	}
	return nil, fmt.Errorf("open raw sockets: %w", err)
}

func (c *conn) open(o Options) error {
	for _, e := range append([]Egress{{}}, o.Egresses...) {
		s, err := openSender(e, o.Borrows)
		if c.senders = append(c.senders, s); err != nil {
			return err
		}
	}
	c.sender = c.senders[0]
	return errors.Join(c.listen(c.out4, unix.ETH_P_IP, o), c.listen(c.out6, unix.ETH_P_IPV6, o))
}

// listen receives an IP version, if the host can send it.
func (c *conn) listen(out int, etherType uint16, o Options) error {
	if out < 0 {
		return nil
	}
	r, err := openRing(etherType, filter(etherType == unix.ETH_P_IPV6, o), o.Rate)
	if err == nil {
		c.rings = append(c.rings, r)
	}
	return err
}

func (c *conn) Egress(i int) wire.Sender { return c.senders[1+i] }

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
	for _, s := range c.senders {
		err = errors.Join(err, s.close())
	}
	c.rings = nil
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
