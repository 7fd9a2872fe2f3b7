// Package direct carries a whole fleet's packets inside its own process, on the wall clock.
//
// The packets, and the walk that they take, are those of router processes. All
// agents share one emu.Network, so its limits, policers and NATs are fleet-wide.
// Only the copies and sockets between processes are gone.
package direct

import (
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
)

// lateAfter is how long a probe may wait for a reflector before its sender could take that for loss.
const lateAfter = 500 * time.Millisecond

// Fleet attaches every agent of a network.
type Fleet struct {
	now   func() clock.Time
	conns []*Conn
	lanes []*lane
	// alarms rises with each late packet, and tells all agents to set their probes aside.
	late, alarms atomic.Uint64
}

// lane is agents that are stepped together, and so can share a walker.
type lane struct {
	fleet  *Fleet
	walker *emu.Walker
	// stepped is the clock.Time at which one of them last took its packets.
	stepped          atomic.Int64
	packets, invalid uint64
}

// Attach connects a network's agents, in runs of perLane. Only one goroutine
// at a time may use the connections of a run.
func Attach(network *emu.Network, agents, perLane int, now func() clock.Time) *Fleet {
	f := &Fleet{now: now}
	for agent := range agents {
		if agent%perLane == 0 {
			l := &lane{fleet: f}
			l.walker = network.Share(nil, l)
			l.walker.CachePaths(min(perLane, agents-agent))
			f.lanes = append(f.lanes, l)
		}
		f.conns = append(f.conns, &Conn{lane: f.lanes[len(f.lanes)-1]})
	}
	return f
}

// Conn returns the connection of an agent, numbered as in the scenario.
func (f *Fleet) Conn(agent int) *Conn { return f.conns[agent] }

// Late counts the late packets so far. It may be called at any time.
func (f *Fleet) Late() uint64 { return f.late.Load() }

// Stats returns the counts. No connection may be in use.
func (f *Fleet) Stats() tunnel.Stats {
	s := tunnel.Stats{Late: f.late.Load(), Alarms: f.alarms.Load()}
	for _, l := range f.lanes {
		s.Packets, s.Invalid = s.Packets+l.packets, s.Invalid+l.invalid
	}
	return s
}

// Deliver keeps a packet until its time.
func (l *lane) Deliver(agent int, at clock.Time, packet []byte) {
	c := l.fleet.conns[agent]
	if c.lane == l {
		c.inbox.Put(at, packet)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mail.Put(at, packet)
	c.hasMail.Store(true)
}

// Forward is never called, since the walker has every router.
func (*lane) Forward(int, emu.Flight, []byte) {}

// Conn is one agent's wire.Conn.
type Conn struct {
	lane  *lane
	inbox emu.Inbox
	// doubts counts the times that Dropped found some lane stalled.
	doubts uint64

	// mail is from other lanes.
	hasMail atomic.Bool
	mu      sync.Mutex
	mail    emu.Inbox
}

// Send takes a damaged packet too, and loses it as a network would.
func (c *Conn) Send(at clock.Time, packet []byte) bool {
	if c.lane.packets++; !c.lane.walker.Enter(at, packet) {
		c.lane.invalid++
	}
	return true
}

// Flush walks what was sent, and its replies.
func (c *Conn) Flush() { c.lane.walker.Flush() }

// Receive hands over, in order of time, the packets whose time has come.
func (c *Conn) Receive(handle func(at clock.Time, packet []byte)) {
	now := c.lane.fleet.now()
	if c.hasMail.Load() {
		c.collect(now)
	}
	c.lane.stepped.Store(int64(now))
	c.inbox.Take(now, handle)
}

// collect counts only mail as late. Agents of one lane stall together, and each notices that itself.
func (c *Conn) collect(now clock.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasMail.Store(false)
	if late := c.mail.MoveTo(&c.inbox, now.Add(-lateAfter)); late > 0 {
		c.lane.fleet.late.Add(uint64(late))
		c.lane.fleet.alarms.Add(1)
	}
}

// Dropped rises whenever this agent's probes may be waiting for a stalled reflector.
func (c *Conn) Dropped() uint64 {
	f := c.lane.fleet
	since := int64(f.now().Add(-lateAfter))
	for _, l := range f.lanes {
		if stepped := l.stepped.Load(); l != c.lane && stepped != 0 && stepped < since {
			c.doubts++
			break
		}
	}
	return c.doubts + f.alarms.Load()
}

// Close does nothing.
func (*Conn) Close() error { return nil }
