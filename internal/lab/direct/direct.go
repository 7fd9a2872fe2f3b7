// Package direct carries a whole fleet's packets inside its own process, on the wall clock.
//
// The packets, and the walk that they take, are those of router processes. All
// agents share one emu.Network, so its limits, policers and NATs are fleet-wide.
// Only the copies and sockets between processes are gone. A fleet that is too
// large for one machine is divided by a Mesh.
package direct

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
)

// lateAfter is how long a probe may wait for a reflector before its sender could take that for loss.
const lateAfter = 500 * time.Millisecond

// Clock tells the time.
type Clock = func() clock.Time

// Fleet attaches a range of a network's agents.
type Fleet struct {
	// member is nil outside a mesh.
	member  *membership
	network *emu.Network
	now     Clock
	// next, if set, is the network that each lane moves to between two steps.
	next atomic.Pointer[emu.Network]
	// conns begins with that of agent first.
	first int
	conns []*Conn
	lanes []*lane
	// alarms rises with each late packet from another lane, and tells all agents of this process to set their probes aside.
	late, alarms atomic.Uint64
}

// lane is agents that are stepped together, and so can share a walker.
type lane struct {
	fleet  *Fleet
	walker *emu.Walker
	// moved is the fleet's next network, once the walker is on it.
	moved *emu.Network
	// stepped is the clock.Time at which one of them last took its packets.
	stepped          atomic.Int64
	packets, invalid uint64
	// doubts counts the times that it found another lane stalled. It last looked at lookedAt, and Dropped has been dropped since.
	doubts, dropped uint64
	lookedAt        clock.Time
	conns           []*Conn
	// visits has the time of each one's last packet. It is nil outside a mesh.
	visits map[visit]clock.Time
}

// Attach connects a network's agents, in runs of perLane. Only one goroutine
// at a time may use the connections of a run.
func Attach(network *emu.Network, agents, perLane int, now Clock) *Fleet {
	return attach(network, 0, agents, perLane, now)
}

func attach(network *emu.Network, from, to, perLane int, now Clock) *Fleet {
	f := &Fleet{network: network, now: now, first: from}
	for agent := from; agent < to; agent++ {
		if (agent-from)%perLane == 0 {
			l := &lane{fleet: f}
			l.walker = network.Share(nil, l)
			l.walker.CachePaths(min(perLane, to-agent))
			f.lanes = append(f.lanes, l)
		}
		c := &Conn{lane: f.lanes[len(f.lanes)-1], agent: int32(agent)}
		f.conns, c.lane.conns = append(f.conns, c), append(c.lane.conns, c)
	}
	return f
}

// Conn returns the connection of an agent, numbered as in the scenario.
func (f *Fleet) Conn(agent int) *Conn { return f.conns[agent-f.first] }

// Replace moves a fleet that is in no mesh onto the same network with other events. Limits and NATs start afresh.
func (f *Fleet) Replace(network *emu.Network) { f.next.Store(network) }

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
	c := l.fleet.Conn(agent)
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
	agent int32
	inbox emu.Inbox
	// doubts counts the times that another part kept its packets waiting.
	doubts uint64

	// mail is from other lanes, and handovers from other processes.
	hasMail   atomic.Bool
	mu        sync.Mutex
	mail      emu.Inbox
	handovers []emu.Handover
}

// Send takes a damaged packet too, and loses it as a network would.
func (c *Conn) Send(at clock.Time, packet []byte) bool { return c.sendBy(0, at, packet) }

// Egress returns the i'th of the site's egresses.
func (c *Conn) Egress(i int) wire.Sender {
	return wire.SendFunc(func(at clock.Time, packet []byte) bool { return c.sendBy(uint8(i+1), at, packet) })
}

func (c *Conn) sendBy(egress uint8, at clock.Time, packet []byte) bool {
	if c.lane.packets++; !c.lane.walker.Enter(emu.Sender{Agent: c.agent, Egress: egress}, at, packet) {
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
	l, overdue := c.lane, now.Add(-lateAfter)
	c.mu.Lock()
	c.hasMail.Store(false)
	late, handovers := c.mail.MoveTo(&c.inbox, overdue), c.handovers
	c.handovers = nil
	c.mu.Unlock()
	for _, h := range handovers {
		if !l.walker.TakeOver(h) {
			l.invalid++
		} else if h.At < overdue {
			l.fleet.late.Add(1)
			c.doubts++
		}
	}
	if l.walker.Flush(); late > 0 {
		l.fleet.late.Add(uint64(late))
		l.fleet.alarms.Add(1)
	}
}

// Dropped rises whenever this agent's probes may be waiting for a stalled reflector.
func (c *Conn) Dropped() uint64 {
	// One look serves a lane's whole step, since other cores keep writing what it reads.
	const lookEvery = 5 * time.Millisecond
	l, f := c.lane, c.lane.fleet
	now := f.now()
	if now.Sub(l.lookedAt) < lookEvery {
		return l.dropped + c.doubts
	}
	if now.Sub(f.oldestStep(l, now)) > lateAfter-lookEvery {
		l.doubts++
	}
	l.lookedAt, l.dropped = now, l.doubts+f.alarms.Load()
	return l.dropped + c.doubts
}

// oldestStep returns when this process's slowest lane was last stepped. It passes over one lane, which may be nil.
func (f *Fleet) oldestStep(but *lane, now clock.Time) clock.Time {
	for _, l := range f.lanes {
		if l != but {
			now = earlier(now, &l.stepped)
		}
	}
	return now
}

// earlier ignores a time that has never been set.
func earlier(t clock.Time, other *atomic.Int64) clock.Time {
	return min(t, cmp.Or(clock.Time(other.Load()), t))
}

// Close does nothing.
func (*Conn) Close() error { return nil }
