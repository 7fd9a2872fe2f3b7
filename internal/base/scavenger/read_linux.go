package scavenger

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func read(socket syscall.Conn) (s sample, known bool) {
	if socket == nil {
		return s, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return s, false
	}
	err = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return
		}
		pending, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		s = sample{int64(pending), int64(info.Notsent_bytes), time.Duration(info.Rtt) * time.Microsecond, time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond}
		known = err == nil
	})
	return s, known && err == nil
}
