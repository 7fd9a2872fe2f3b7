// Package wire defines how an agent's IP packets reach a network, real or emulated.
package wire

import "hopscope/internal/model/clock"

// Sender is one way out of a host.
type Sender interface {
	// Send takes a packet that leaves at the given time, and does not keep it.
	// False means that it was not sent.
	Send(at clock.Time, packet []byte) bool
}

// SendFunc makes a Sender of a function.
type SendFunc func(at clock.Time, packet []byte) bool

// Send calls f.
func (f SendFunc) Send(at clock.Time, packet []byte) bool { return f(at, packet) }

// Egress returns the i'th of the ways out that conn was opened with. Replies, and Flush, are still conn's.
func Egress(conn Conn, i int) Sender { return conn.(interface{ Egress(int) Sender }).Egress(i) }

// Conn carries whole IPv4 and IPv6 packets for one agent. One goroutine uses
// it, and no method blocks.
type Conn interface {
	Sender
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
func SendError(conn Sender) error {
	if c, ok := conn.(interface{ SendError() error }); ok {
		return c.SendError()
	}
	return nil
}
