package agent

import (
	"math"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A listener keeps a SYN in its backlog until it is reset, and nothing resets one whose SYN-ACK was lost. So the answer to
// the next SYN on that flow tells which way the loss was: a SYN-ACK if the first never arrived, and a reset or a bare ACK if it did.
// SYN cookies and proxies keep no backlog, and would put every loss on the way out, so a target must first show that it keeps one.

// leg is half of a round trip.
type leg uint8

const (
	eitherLeg leg = iota
	forwardLeg
	reverseLeg
)

// count adds a probe that was lost on the leg to its record.
func (l leg) count(r *evidence.Probes) {
	switch {
	case max(r.LostOut, r.LostBack) == math.MaxUint8:
	case l == forwardLeg:
		r.LostOut++
	case l == reverseLeg:
		r.LostBack++
	}
}

// A test of a backlog is repeated after backlogTestEvery while its target's flows are under orders, and holds for backlogShownFor.
const backlogTestEvery, backlogShownFor = 20 * time.Second, 45 * time.Second

// backlog is what is known of a listener's.
type backlog struct {
	// tested is the flow of the last test, which was queued at testedAt.
	tested             *flow
	testedAt, keptTill clock.Time
	// opened says of each answer to it whether that was a SYN-ACK. Just one must be.
	opened []bool
}

// inquiry is a witness that goes to a listener with no reset ahead of it. Nothing else is sent on its flow until it is due.
type inquiry struct {
	// about numbers the unanswered probe, and witness the one that asks.
	about, witness uint64
	due            clock.Time
}

func (c *Core) wantBacklogTest(f *flow) {
	if b := &f.target.backlog; c.wanted(f) && c.now.Sub(b.testedAt) >= backlogTestEvery {
		b.testedAt = c.now
		c.turns.listeners.Push(f.target)
	}
}

// testBacklogs sends two SYNs together to each listener that waits, on a flow of their own.
func (c *Core) testBacklogs() {
	q := &c.turns.listeners
	for n := q.Len(); n > 0 && c.canSend(); n-- {
		t := q.Pop()
		if t.dropped || !t.listens {
			continue
		}
		toll := c.targetToll(t, t.host, tracePriority)
		if toll.allowance.Wait(c.now, toll.interval, toll.slack) > 0 {
			q.Push(t)
			continue
		}
		t.backlog.tested, t.backlog.opened = c.newFlow(t), nil
		for range 2 {
			toll.allowance.Charge(c.now, toll.interval)
			t.backlog.tested.halfOpen = 0
			c.launch(t.backlog.tested, 0, witness)
		}
	}
}

// inquire has the witness that is about to follow p ask whether p arrived, if no SYN has been sent since.
func (c *Core) inquire(p *probe) {
	f := p.flow
	about := c.inflight.newest(uint16(f.halfOpen - 1))
	last := f.halfOpen != 0 && c.inflight.at(about) == p && !c.lent(f)
	// The listener's second SYN-ACK would be reset.
	if !last || c.now > f.target.backlog.keptTill || c.now.Sub(p.sent) > resentAfter {
		return
	}
	f.halfOpen, f.inquiry = 0, &inquiry{about, c.inflight.next, c.now.Add(overdueAfter(f.slowest))}
}

// hearBacklog takes a listener's answer that names the SYN p, and reports whether it was asked for here.
func (c *Core) hearBacklog(p *probe, flags uint8) bool {
	f, opens := p.flow, flags&packet.SYN != 0
	if b := &f.target.backlog; f == b.tested {
		if b.opened = append(b.opened, opens); len(b.opened) == 2 {
			if b.keptTill = 0; b.opened[0] != b.opened[1] {
				b.keptTill = c.now.Add(backlogShownFor)
			}
		}
		return true
	}
	q := f.inquiry
	if q == nil || !c.inflight.holds(q.about) {
		return false
	}
	switch about := c.inflight.at(q.about); {
	case p == c.inflight.at(q.witness) && opens:
		about.lostOn = forwardLeg
	case p == c.inflight.at(q.witness), p == about && flags&(packet.SYN|packet.RST) == 0:
		about.lostOn = reverseLeg
	default:
		return false
	}
	f.inquiry = nil
	return true
}
