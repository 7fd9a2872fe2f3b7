package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const (
	maxSessions  = 4096
	sessionLasts = 3 * time.Minute
	replyTTL     = 255
)

// session is the reflector's side of one STAMP flow.
type session struct {
	flow  evidence.Flow
	id    uint16
	count uint32
	// lastSeq is the sender's number on the last probe counted.
	lastSeq uint32
	heard   clock.Time
	// distance is how many hops away the sender seems.
	distance int
	// way is the sender as a target, whose one flow is the way back.
	way *target
}

type sessions struct {
	list   []*session
	byFlow map[evidence.Flow]*session
	// untraced counts the sessions at the end of list whose way back has no job yet.
	untraced int
}

func (c *Core) receiveDatagram(at clock.Time, p *packet.Packet, send Send) {
	port := p.Flow.DstPort
	toReflector, toSender := port == c.cfg.ReflectPort && port != 0, port >= FirstPeerPort && port < FirstPeerPort+PeerPorts
	var s packet.Stamp
	switch isStamp := s.Parse(p.Payload); {
	case isStamp && toReflector && !s.IsReply(): // Two reflectors must not be set answering each other.
		c.reflect(at, p, &s, send)
	case isStamp:
		c.receiveStampReply(at, p, &s) // The host's own NAT may have given the flow any port.
	case (toReflector && c.mayAnswer(p.Flow.Src) || toSender && c.isPeer(p)) && c.owns(p.Flow.Dst):
		// Another agent's trace ends here. It uses short probes, which leave the STAMP counters alone.
		c.buf = packet.AppendAnswer(c.buf[:0], p, farTTL)
		send(max(at, c.now), c.buf)
		c.budget.Take() // these come in bursts, which would take the agent past its rate
	}
}

// owns reports whether addr is this agent's. One that picks sources by route takes any that its host holds.
// It also sees the packets that its host only forwards.
func (c *Core) owns(addr netip.Addr) bool {
	return slices.Contains(c.cfg.Addrs, addr) || c.cfg.Source != nil && addr.IsGlobalUnicast() && (c.cfg.Holds == nil || c.cfg.Holds(addr))
}

// mayAnswer reports whether addr is an agent's of this cluster, and may be sent to.
func (c *Core) mayAnswer(addr netip.Addr) bool {
	return slices.Contains(c.orders.assignment.Fleet, addr) && c.mayProbe(addr)
}

// tellShunned has the cluster stop the callers that the agent's own list, which only it knows, forbids it to answer.
func (c *Core) tellShunned() {
	var shuns []netip.Addr
	for _, addr := range c.orders.assignment.Fleet {
		if !c.mayProbe(addr) && slices.ContainsFunc(c.cfg.Forbidden, func(p netip.Prefix) bool { return p.Contains(addr) }) {
			shuns = append(shuns, addr)
		}
	}
	if r := &c.report; !slices.Equal(shuns, r.shuns) {
		r.shuns, r.helloAt = shuns, 0
	}
}

func (c *Core) isPeer(p *packet.Packet) bool {
	return c.targets.byKey[targetKey{addr: netip.AddrPortFrom(p.Flow.Src, p.Flow.SrcPort)}] != nil
}

func (c *Core) reflect(at clock.Time, p *packet.Packet, test *packet.Stamp, send Send) {
	s := c.sessions.byFlow[p.Flow]
	if s == nil {
		if s = c.openSession(p.Flow); s == nil {
			return
		}
		s.distance = min(hopsBack(p.TTL), graph.MaxTTL)
	}
	if s.id != test.Session {
		s.id, s.count = test.Session, 0
	}
	// A duplicate gets the same number, so that it cannot hide a loss.
	if s.count == 0 || s.lastSeq != test.Seq {
		s.count++
	}
	s.lastSeq, s.heard = test.Seq, at
	back, now := p.Flow.Mirror(), max(at, c.departure())
	answer := test.Reflect(s.count-1, at, now, p.TTL)
	c.buf = packet.AppendStamp(c.buf[:0], &back, replyTTL, &answer, p.Payload[packet.StampLen:])
	send(now, c.buf)
}

func (c *Core) openSession(f evidence.Flow) *session {
	all := &c.sessions
	if !c.mayAnswer(f.Src) || !c.owns(f.Dst) || len(all.list) >= maxSessions {
		return nil
	}
	s := &session{flow: f}
	all.list, all.byFlow[f] = append(all.list, s), s
	all.untraced++
	return s
}

// startMirrors traces the way back of each new session.
func (c *Core) startMirrors() {
	all := &c.sessions
	for started := 0; all.untraced > 0 && c.mayStart(started); started++ {
		s := all.list[len(all.list)-all.untraced]
		all.untraced--
		t := &target{role: mirrored, tracing: 1, search: search{alive: true}}
		if c.aim(t, s.flow.Src) {
			s.way = t
			c.startJob(&flow{key: s.flow.Mirror(), target: t}, first, false).start = s.distance
		}
	}
}

func (c *Core) expireSessions() {
	c.closeSessions(func(s *session) bool { return c.now.Sub(s.heard) > sessionLasts })
}

// dropStrangers ends the sessions that a new assignment does not allow.
func (c *Core) dropStrangers() {
	c.closeSessions(func(s *session) bool { return !c.mayAnswer(s.flow.Src) })
}

func (c *Core) closeSessions(over func(*session) bool) {
	all := &c.sessions
	traced, i := len(all.list)-all.untraced, 0
	all.list = slices.DeleteFunc(all.list, func(s *session) bool {
		if i++; !over(s) {
			return false
		}
		if i > traced {
			all.untraced--
		}
		if s.way != nil {
			c.dropTarget(s.way)
		}
		delete(all.byFlow, s.flow)
		return true
	})
}
