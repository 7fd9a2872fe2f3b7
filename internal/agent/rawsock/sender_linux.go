package rawsock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
)

// sender is the raw IP sockets of one way out. The kernel routes each packet.
type sender struct {
	egress Egress
	// out4 and out6 are -1 if the host lacks that IP version.
	out4, out6 int
	to4        unix.SockaddrInet4
	to6        unix.SockaddrInet6
	uplinks    *uplinks
	buf        []byte
	sendError  error
}

// openSender returns a sender that must be closed, even with an error.
func openSender(e Egress, borrows bool) (s *sender, err error) {
	s = &sender{egress: e, out4: -1, out6: -1}
	if err = errors.Join(s.open(&s.out4, unix.AF_INET), s.open(&s.out6, unix.AF_INET6)); err != nil {
		return s, err
	}
	// A raw IPv4 socket takes any source as it is.
	if borrows && s.out6 >= 0 {
		if err := unix.SetsockoptInt(s.out6, unix.IPPROTO_IPV6, unix.IPV6_FREEBIND, 1); err != nil {
			return s, err
		}
	}
	s.uplinks, err = openUplinks(e)
	return s, err
}

func (s *sender) open(out *int, family int) error {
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
	return errors.Join(unix.SetsockoptInt(fd, level, option, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20),
		s.egress.bind(fd, family == unix.AF_INET6))
}

// bind has a socket routed by the egress's rules. They go by the socket's class, whatever a header says.
func (e Egress) bind(fd int, v6 bool) error {
	if e.Mark != 0 {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, int(e.Mark)); err != nil {
			return fmt.Errorf("cannot set a firewall mark, which needs CAP_NET_ADMIN before Linux 5.17: %s", err.Error())
		}
	}
	switch {
	case e.DSCP == 0:
		return nil
	case v6:
		return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int(e.DSCP)<<2)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, int(e.DSCP)<<2)
}

func (e Egress) control(v6 bool) func(_, _ string, c syscall.RawConn) error {
	return func(_, _ string, c syscall.RawConn) (err error) {
		failed := c.Control(func(fd uintptr) { err = e.bind(int(fd), v6) })
		return errors.Join(failed, err)
	}
}

// Send makes one system call for each packet, so that a failure is known at once.
// The kernel does not route by the header's source unless told it, and a host with two uplinks picks one by that.
func (s *sender) Send(at clock.Time, b []byte) bool {
	if s.egress.DSCP != 0 {
		s.buf = append(s.buf[:0], b...)
		b = s.buf
		packet.SetClass(b, s.egress.DSCP<<2)
	}
	var err error
	hop := s.uplinks.choose(at, b)
	if b[0]>>4 == 4 {
		err = s.send4(hop, b)
	} else {
		err = s.send6(hop, b)
	}
	if err != nil {
		s.sendError = err
		s.uplinks.forget(hop)
	}
	return err == nil
}

func (s *sender) send4(hop nextHop, b []byte) error {
	if hop.routeAs.IsValid() {
		s.to4.Addr = hop.routeAs.As4()
		err := unix.Sendmsg(s.out4, b, append(unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte(b[12:])}), routeAsUDP...), &s.to4, 0)
		if !errors.Is(err, unix.EINVAL) { // Linux before 6.4 knows no such message.
			return err
		}
	}
	if s.to4.Addr = [4]byte(b[16:]); hop.gateway.Is4() {
		s.to4.Addr = hop.gateway.As4()
	}
	return unix.Sendmsg(s.out4, b, unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(hop.device), Spec_dst: [4]byte(b[12:])}), &s.to4, 0)
}

func (s *sender) send6(hop nextHop, b []byte) error {
	if hop.routeAs.IsValid() {
		// A raw socket's port is the protocol that it is routed by.
		s.to6 = unix.SockaddrInet6{Addr: hop.routeAs.As16(), Port: unix.IPPROTO_UDP}
		err := unix.Sendmsg(s.out6, b, unix.PktInfo6(&unix.Inet6Pktinfo{Addr: [16]byte(b[8:])}), &s.to6, 0)
		if !errors.Is(err, unix.EINVAL) { // Linux before 6.4 takes no other protocol.
			return err
		}
	}
	if s.to6 = (unix.SockaddrInet6{Addr: [16]byte(b[24:]), ZoneId: hop.device}); hop.gateway.Is6() {
		s.to6.Addr = hop.gateway.As16()
	}
	return unix.Sendmsg(s.out6, b, unix.PktInfo6(&unix.Inet6Pktinfo{Ifindex: hop.device, Addr: [16]byte(b[8:])}), &s.to6, 0)
}

// routeAsUDP is the control message that has a raw packet routed as a datagram is.
var routeAsUDP = func() []byte {
	header := unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PROTOCOL}
	header.SetLen(unix.CmsgLen(4))
	b, _ := binary.Append(nil, binary.NativeEndian, header) // Its size is fixed.
	return binary.NativeEndian.AppendUint32(b, unix.IPPROTO_UDP)
}()

// SendError is why Send last failed.
func (s *sender) SendError() error { return s.sendError }

func (s *sender) close() (err error) {
	if s.uplinks != nil {
		err = s.uplinks.close()
	}
	for _, fd := range []int{s.out4, s.out6} {
		if fd >= 0 {
			err = errors.Join(err, unix.Close(fd))
		}
	}
	*s = sender{out4: -1, out6: -1}
	return err
}
