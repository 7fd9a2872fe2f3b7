package agent

import (
	"cmp"
	"math/bits"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

type purpose uint8

const (
	endToEnd purpose = iota
	// check asks one hop of a kept flow whether it is still there.
	check
	// sounding is a check, or an end-to-end probe, that may not be owed an answer. It shows what is given, and is no result.
	sounding
	mapping
	// challenging probes test whether a target's answers are its own.
	challenging
	// witness follows an unanswered probe, to show that its flow is not merely slow.
	witness
	// identifying probes are those of alias tests.
	identifying
	// pairing and natTesting probes test what a gateway does to TCP flows.
	pairing
	natTesting
	// filterTesting probes tell a filter on one port from a fault.
	filterTesting
	// auditing probes ask a host for what no firewall gives in its name.
	auditing
)

type fate uint8

const (
	awaited fate = iota
	answered
	// lost probes have been reported. A reply to one only shows that replies are slow.
	lost
	unmeasured
)

// probe is one packet that was sent.
type probe struct {
	flow *flow
	sent clock.Time
	rtt  time.Duration
	// senderSeq and reflectorSeq are the low bits of STAMP's counters.
	senderSeq, reflectorSeq uint16
	// padded is how many bytes were added to it.
	padded uint16
	// ttl is 0 for a probe aimed at the destination.
	ttl     uint8
	purpose purpose
	fate    fate
	// excuse is 0 unless it is left out.
	excuse excuse
	// lostOn is where a listener's state showed it to be lost, if it is.
	lostOn leg
}

func (p *probe) isCheck() bool { return p.purpose == check || p.purpose == sounding && p.ttl != 0 }

func (p *probe) wireTTL() uint8 { return cmp.Or(p.ttl, farTTL) }

// disregard makes a probe that still waits for its reply not measured.
func (p *probe) disregard() {
	if p.fate == awaited {
		p.fate = unmeasured
	}
}

const (
	// farTTL reaches any destination.
	farTTL = 64
	// idCount ids exist: all 16-bit values but the two that a UDP checksum confuses.
	idCount = 0xfffe
)

// together probes may leave at once, with one look at the ring.
const together = 16

// inflight is a ring of recent probes, numbered in the order sent. A probe's id
// follows from its number, so a reply finds it without a table.
type inflight struct {
	ring        []probe
	first, next uint64
	// Probes before judged have been reported, or are listed as overdue.
	judged uint64
	// heard is when the newest probe that has been answered was sent.
	heard clock.Time
}

func (in *inflight) init(rate float64, seed uint32) {
	const maxBits = 21
	need := uint(rate*(maxTimeout+time.Second).Seconds()+together) | 63
	in.ring = make([]probe, 1<<min(bits.Len(need), maxBits))
	in.first = idCount + uint64(seed)
	in.next, in.judged = in.first, in.first
}

func (in *inflight) at(n uint64) *probe { return &in.ring[n&uint64(len(in.ring)-1)] }

func (in *inflight) holds(n uint64) bool { return n >= in.first && in.next-n <= uint64(len(in.ring)) }

// ringFull reports whether another probe would overwrite one that has yet to be reported. Only losses
// wait that long, so to drop them would hide them.
func (c *Core) ringFull() bool {
	oldest := c.inflight.judged
	if overdue := c.outcomes.overdue; len(overdue) > 0 {
		oldest = overdue[0]
	}
	return c.inflight.next-oldest+together >= uint64(len(c.inflight.ring))
}

// newest returns the last number that had an id.
func (in *inflight) newest(id uint16) uint64 { return in.next - 1 - (in.next-uint64(id))%idCount }

// seqOf is the sequence number of probe n, if that is a SYN of f. Its low half is the id,
// and its high half holds the source port, which a NAT may change in the header.
func seqOf(n uint64, f *evidence.Flow) uint32 {
	return (uint32(n/idCount)+uint32(f.SrcPort))<<16 | uint32(n%idCount+1)
}

// find returns the newest probe with the given id that fits, or nil. Ids repeat
// within the ring only at over 10,000 probes a second.
func (in *inflight) find(id uint16, fits func(*flow) bool) *probe {
	if id == 0 || id > idCount {
		return nil
	}
	for n := in.newest(id); in.holds(n); n -= idCount {
		if p := in.at(n); fits(p.flow) {
			return p
		}
	}
	return nil
}

// longestSend is how long sending may take. After that the agent has been held up, and cannot tell when the probe left.
const longestSend = 3 * time.Millisecond

// launch sends one probe, and reports whether it left. A failure spends budget
// too, so that a broken network is not hammered.
func (c *Core) launch(f *flow, ttl uint8, why purpose) bool {
	// A trace or a test that is under way may outlive the target that it was for.
	if c.budget.Take(); c.targets.forbidden.Contains(f.key.Dst) {
		return false
	}
	p := probe{flow: f, sent: c.departure(), ttl: ttl, purpose: why}
	id, wireTTL := uint16(c.inflight.next%idCount)+1, p.wireTTL()
	stamped := why == endToEnd && f.oneWay != nil
	switch {
	case stamped && p.sent.Sub(f.oneWay.sentAt).Abs() < f.oneWay.spacing():
		return false
	case stamped:
		p.senderSeq = uint16(f.oneWay.sent)
		c.buf = packet.AppendStampProbe(c.buf[:0], &f.key, wireTTL, id, f.oneWay.sent, f.oneWay.session, p.sent)
	case f.key.Proto == evidence.TCP:
		c.buildSYN(f, wireTTL, id)
	default:
		c.buf = packet.AppendProbe(c.buf[:0], &f.key, wireTTL, id)
	}
	if why == identifying {
		c.addStampsOption()
	}
	p.padded = c.pad(f, why)
	left := c.send(p.sent, c.buf)
	if !left && len(c.buf) > MinFullSize {
		c.noteUnsent(f)
		return false
	}
	if p.padded != 0 {
		f.padding.unsent = 0
	}
	c.self.noteSend(f.key.Dst, left)
	if f.target.unsendable = !left; !left {
		return false
	}
	if c.cfg.Clock != nil && c.cfg.Clock().Sub(p.sent) > longestSend {
		p.excuse = stalled
	}
	if f.key.Proto == evidence.TCP {
		c.noteLaunch(&p)
	}
	if stamped {
		f.oneWay.sent, f.oneWay.sentAt = f.oneWay.sent+1, p.sent
	}
	if why == endToEnd {
		c.outcomes.expected = append(c.outcomes.expected, expectation{c.inflight.next, p.sent.Add(overdueAfter(f.slowest))})
	}
	*c.inflight.at(c.inflight.next) = p
	c.inflight.next++
	return true
}
