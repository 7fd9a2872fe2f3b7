//go:build long

package linuxrouters

import (
	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/netns"
)

// What a capture takes, in network order: the IPv4 packets that come in, or all that come and go.
const ipv4In, bothWays = 0x0008, 0x0300

// capture has the kernel keep a namespace's packets, so that none is lost if this process stands still. Its result ends it.
func capture(ns *netns.Namespace, which int) (end func() []packet.Packet) {
	// room holds about 200,000 small packets.
	const room = 1 << 27
	var socket int
	must(0, ns.Do(func() error {
		socket = must(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, which))
		return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, room)
	}))
	return func() (got []packet.Packet) {
		defer unix.Close(socket)
		for buffer := make([]byte, 1500); ; {
			size, err := unix.Read(socket, buffer)
			if err != nil {
				return got
			}
			got = keep(got, buffer[:size])
		}
	}
}
