package tunnel

import (
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
)

const (
	maxPacket = 16_000
	// maxInbox bounds the bytes that wait for an agent to call Receive.
	maxInbox = 16 << 20
	// holdBackAfter is how far a router process may fall behind before its agents send no more probes.
	holdBackAfter = 300 * time.Millisecond
)

// conn is one agent's wire.Conn.
type conn struct {
	lane   *lane
	router *peer
	agent  int32
	closed atomic.Bool
	// troubles grows with each sign that this agent's replies were held up.
	troubles atomic.Uint64

	// These belong to the agent's goroutine.
	unsent, taken []byte
	early         emu.Inbox
	receiving     bool

	mu    sync.Mutex
	inbox []byte
}

// Send refuses probes while the routers are behind, so that a slow machine measures
// less instead of wrongly. Answers always go, or the far agent would see loss.
func (c *conn) Send(at clock.Time, packet []byte) bool { return c.sendBy(0, at, packet) }

// Egress returns the i'th of the site's egresses.
func (c *conn) Egress(i int) wire.Sender {
	return wire.SendFunc(func(at clock.Time, packet []byte) bool { return c.sendBy(uint8(i+1), at, packet) })
}

func (c *conn) sendBy(egress uint8, at clock.Time, packet []byte) bool {
	if len(packet) > maxPacket || c.closed.Load() {
		return false
	}
	if !c.receiving && (c.behind(at) > holdBackAfter || c.alarmed(at)) {
		c.lane.port.heldBack.Add(1)
		return false
	}
	c.unsent = appendFrame(c.unsent, &frame{Flight: emu.Flight{At: at.Sub(c.lane.start)}, agent: c.agent, egress: egress, packet: packet})
	return true
}

func (c *conn) alarmed(now clock.Time) bool {
	since := now.Sub(clock.Time(c.lane.port.alarmed.Load()))
	return since >= 0 && since < 2*alarmEvery
}

func (c *conn) behind(now clock.Time) time.Duration {
	return now.Sub(clock.Time(c.router.confirmed.Load()))
}

func (c *conn) Flush() {
	if len(c.unsent) > 0 {
		c.router.add(c.unsent, clock.Now())
		c.unsent = c.unsent[:0]
	}
}

// accept queues a packet for the agent, and reports false if there is no room.
func (c *conn) accept(f *frame) bool {
	if c.closed.Load() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.inbox) > maxInbox {
		return false
	}
	c.inbox = appendFrame(c.inbox, f)
	return true
}

// Receive hands over, in order of time, the packets whose time has come.
func (c *conn) Receive(handle func(at clock.Time, packet []byte)) {
	c.mu.Lock()
	c.taken, c.inbox = c.inbox, c.taken[:0]
	c.mu.Unlock()
	for f := range frames(c.taken) {
		c.early.Put(c.lane.start.Add(f.At), f.packet)
	}
	c.receiving = true
	c.early.Take(clock.Now(), handle)
	c.receiving = false
}

// Dropped cannot tell whose packets are held up, so it rises whenever they might be this agent's.
func (c *conn) Dropped() uint64 {
	// After this whole process has stalled, nothing else may have noticed yet.
	if c.behind(clock.Now()) > lateAfter {
		c.troubles.Add(1)
	}
	return c.troubles.Load() + uint64(c.lane.port.alarm.Load())
}

// Close makes the agent a host that is switched off.
func (c *conn) Close() error {
	c.closed.Store(true)
	return nil
}
