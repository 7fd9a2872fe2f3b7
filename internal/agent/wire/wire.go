// Package wire defines how an agent's IP packets reach a network, real or emulated.
package wire

import "hopscope/internal/model/clock"

// Conn carries whole IPv4 and IPv6 packets for one agent. One goroutine uses
// it, and no method blocks.
type Conn interface {
	// Send takes a packet that leaves at the given time, and does not keep it.
	// False means that it was not sent.
	Send(at clock.Time, packet []byte) bool
	// Flush pushes out whatever Send has queued.
	Flush()
	// Receive hands over each waiting packet with the time that it arrived.
	// The packet is valid only during the call.
	Receive(handle func(at clock.Time, packet []byte))
	// Dropped counts the packets lost inside this host so far, in either direction.
	Dropped() uint64
	Close() error
}

// SendError returns why conn last failed to send, if it has and can tell.
func SendError(conn Conn) error {
	if c, ok := conn.(interface{ SendError() error }); ok {
		return c.SendError()
	}
	return nil
}
