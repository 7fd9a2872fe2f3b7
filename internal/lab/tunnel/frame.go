// Package tunnel runs an emulated network on the wall clock. Router processes
// each host a share of the routers, hubs attach agents to them, and all pass
// real IP packets to each other in UDP datagrams, which are repeated if lost.
//
// Every packet travels with its time since the scenario's start, as if a NIC
// had stamped it. Routers work ahead of the clock, and a hub holds each packet
// until its time. So a busy host cannot look like a slow network, and routers
// need not be told when the scenario starts.
package tunnel

import (
	"encoding/binary"
	"iter"
	"time"

	"hopscope/internal/lab/emu"
)

var le = binary.LittleEndian

const (
	magic     = 0x5348 // "HS"
	version   = 2
	headerLen = 24 + window/8
	frameLen  = 14
	flightLen = 16
)

// kind is what a datagram's body holds.
type kind uint8

const (
	// kindPackets holds frames, or none, and is repeated until it is acknowledged.
	kindPackets kind = iota
	// kindAck has only a header.
	kindAck
	kindHello
	// kindWelcome holds the hello that it accepts, and kindRefusal one that it does not.
	kindWelcome
	kindRefusal
	// kindGoodbye says that a hub has closed.
	kindGoodbye
)

// header opens every datagram.
type header struct {
	kind  kind
	alarm uint32
	// number counts the sender's kindPackets to this receiver.
	number uint64
	// The sender has had every number below expected, and those of the next window that are in ahead.
	expected uint64
	ahead    numbers
}

// numbers is a set of datagrams, all within one window.
type numbers [window / 8]byte

func (s *numbers) has(n uint64) bool { return s[n%window/8]>>(n%8)&1 != 0 }
func (s *numbers) flip(n uint64)     { s[n%window/8] ^= 1 << (n % 8) }

func (h *header) put(b []byte) {
	le.PutUint16(b, magic)
	b[2], b[3] = version, byte(h.kind)
	le.PutUint32(b[4:], h.alarm)
	le.PutUint64(b[8:], h.number)
	le.PutUint64(b[16:], h.expected)
	copy(b[24:], h.ahead[:])
}

func parseHeader(b []byte) (h header, ok bool) {
	if len(b) < headerLen || le.Uint16(b) != magic || b[2] != version {
		return h, false
	}
	h = header{kind(b[3]), le.Uint32(b[4:]), le.Uint64(b[8:]), le.Uint64(b[16:]), numbers(b[24:])}
	return h, h.kind <= kindGoodbye
}

// frame is one IP packet. To or from an agent, only At of its Flight counts.
type frame struct {
	emu.Flight
	// agent is the sender or receiver, or between for a packet between routers.
	agent int32
	// egress is as in emu.Sender.
	egress uint8
	packet []byte
}

const between = -1

// An agent's number shares its word with an egress, and an arc's with Borrowed.
const (
	agentBits   = 24
	borrowedBit = 1 << 30
)

// appendFrame writes the packet's length, its time, and an agent's number or
// the complement of an arc's. The rest of the flight follows an arc.
func appendFrame(b []byte, f *frame) []byte {
	b = le.AppendUint64(le.AppendUint16(b, uint16(len(f.packet))), uint64(f.At))
	if f.agent != between {
		b = le.AppendUint32(b, uint32(f.egress)<<agentBits|uint32(f.agent))
	} else {
		arc := f.Arc
		if f.Borrowed {
			arc |= borrowedBit
		}
		b = le.AppendUint32(b, uint32(^arc))
		b = le.AppendUint64(le.AppendUint64(b, uint64(f.Launched)), f.Dice)
	}
	return append(b, f.packet...)
}

// frameSize returns the length of the whole frame that b starts with.
func frameSize(b []byte) int {
	if int32(le.Uint32(b[10:])) < 0 {
		return frameLen + flightLen + int(le.Uint16(b))
	}
	return frameLen + int(le.Uint16(b))
}

// fit measures as many of a batch's frames as fit in room.
func fit(batch []byte, room int) (size int, count uint64) {
	for ; size < len(batch); count++ {
		next := size + frameSize(batch[size:])
		if next > room {
			break
		}
		size = next
	}
	return size, count
}

// frames yields a body's frames, as far as they are whole.
func frames(body []byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for len(body) >= frameLen {
			size := int(le.Uint16(body))
			f := frame{Flight: emu.Flight{At: time.Duration(le.Uint64(body[2:]))}, agent: int32(le.Uint32(body[10:]))}
			body = body[frameLen:]
			if f.agent < 0 {
				if len(body) < flightLen {
					return
				}
				f.Arc, f.Borrowed, f.agent = ^f.agent&^borrowedBit, ^f.agent&borrowedBit != 0, between
				f.Launched, f.Dice, body = time.Duration(le.Uint64(body)), le.Uint64(body[8:]), body[flightLen:]
			} else {
				f.agent, f.egress = f.agent&(1<<agentBits-1), uint8(f.agent>>agentBits)
			}
			if len(body) < size {
				return
			}
			if f.packet, body = body[:size], body[size:]; !yield(f) {
				return
			}
		}
	}
}
