package emu

import (
	"math"
	"slices"
	"sync"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Linux's defaults for a connection that has had its SYN and no more.
const (
	// The SYN-ACK is sent again after 1, 3, 7, 15 and 31 s, and given up at 63 s.
	firstRetry, halfOpenFor = time.Second, 63 * time.Second
	// offered is the SYN-ACK's window.
	offered = 64240
	// invalidGap is the least time between answers to SYNs that do not open a connection.
	invalidGap = 500 * time.Millisecond
)

// A retry is decided ahead of its time, so it is never late however walkers share the probes.
const retryAhead = firstRetry / 4

// listener is a Linux socket that listens. No prober finishes a handshake, so
// its connections are only ever half open.
type listener struct {
	mu sync.Mutex
	// opens is short, since agents reset at once, and a map would cost several misses of the cache.
	opens []opening
	// first backs opens until that outgrows it.
	first [2]opening
}

type opening struct {
	peer uint64
	*halfOpen
}

// find returns the place in opens of a flow's connection, or -1.
func (l *listener) find(f *evidence.Flow) int {
	peer := peerOf(f)
	return slices.IndexFunc(l.opens, func(o opening) bool { return o.peer == peer })
}

// connection returns a flow's connection, or nil.
func (l *listener) connection(f *evidence.Flow) *halfOpen {
	if i := l.find(f); i >= 0 {
		return l.opens[i].halfOpen
	}
	return nil
}

type halfOpen struct {
	*listener
	flow         evidence.Flow
	router       int32
	theirs, ours uint32
	// closed is at first when Linux would give up. retry is when the SYN-ACK is next due.
	opened, closed, retry, challenged time.Duration
	dice                              dice
	// The SYN came through walker, in this round of its handshakes.
	walker *Walker
	round  int
}

// handshakes is a walker's part in the connections that its SYNs opened.
type handshakes struct {
	opened []watched
	// checkAt is when they are next looked at for a retry.
	checkAt time.Duration
	// A SYN is parked until the walker has finished with the handshake before it.
	// Otherwise it would outrun, in a convoy, a reset that is earlier in time.
	parked []question
	round  int
}

// watched is a connection that needs no look until after a time.
type watched struct {
	*halfOpen
	restUntil time.Duration
}

func peerOf(f *evidence.Flow) uint64 { return mix(foldAddr(f.Src), uint64(f.SrcPort)) }

func (t *trip) endsHandshake() bool {
	return t.Kind == packet.Segment && t.TCPFlags == packet.RST
}

func (c *halfOpen) expects(seq uint32) bool { return seq-(c.theirs+1) < offered }

func (c *halfOpen) appendAck(dst []byte, seq uint32, flags uint8) []byte {
	back := c.flow.Mirror()
	return packet.AppendSegment(dst, &back, hostTTL, seq, c.theirs+1, flags|packet.ACK)
}

// listen builds the listener's answer to a SYN, and reports whether it has one now.
func (w *Walker) listen(q question) bool {
	t, l := q.trip, &q.host.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.connection(&t.Flow)
	switch {
	case c == nil || t.at >= c.closed:
		c = w.open(l, t)
		w.built = c.appendAck(w.built[:0], c.ours, packet.SYN)
	case c.walker == w && c.round == w.round:
		q.trip = w.copyOf(t)
		w.parked = append(w.parked, q)
		return false
	case c.expects(t.Seq):
		c.closed = t.at
		w.built = packet.AppendAnswer(w.built[:0], &t.Packet, hostTTL)
	case t.at < c.challenged+invalidGap:
		return false
	case t.Seq == c.theirs:
		c.challenged, w.built = t.at, c.appendAck(w.built[:0], c.ours, packet.SYN)
	default:
		c.challenged, w.built = t.at, c.appendAck(w.built[:0], c.ours+1, 0)
	}
	return true
}

func (w *Walker) open(l *listener, t *trip) *halfOpen {
	c := &halfOpen{
		listener: l, flow: t.Flow, router: t.router, theirs: t.Seq, ours: uint32(t.dice.roll()), dice: dice(t.dice.roll()),
		opened: t.at, closed: t.at + halfOpenFor, retry: t.at + firstRetry, challenged: math.MinInt64,
		walker: w, round: w.round,
	}
	if l.opens == nil {
		l.opens = l.first[:0]
	}
	if i := l.find(&t.Flow); i >= 0 {
		l.opens[i].halfOpen = c
	} else {
		l.opens = append(l.opens, opening{peerOf(&t.Flow), c})
	}
	w.opened = append(w.opened, watched{c, c.retry - retryAhead})
	return c
}

// unpark ends a round, once the walker has nothing on its way.
func (w *Walker) unpark() {
	parked := w.parked
	w.round, w.parked = w.round+1, nil
	for _, q := range parked {
		w.answer(q)
		w.release(q.trip)
	}
}

func (l *listener) reset(t *trip) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.connection(&t.Flow); c != nil && c.expects(t.Seq) {
		c.closed = min(c.closed, max(t.at, c.opened))
	}
}

// resetFromAgent does what an agent's host does with a segment that none of its sockets expects.
func (w *Walker) resetFromAgent(t *trip) {
	back, d := t.Flow.Mirror(), t.dice
	w.built = packet.AppendSegment(w.built[:0], &back, hostTTL, t.Ack, 0, packet.RST)
	w.reply(t.router, t.at, &d).agent = t.to.agent
}

// retransmit sends the SYN-ACKs that are due again, and forgets closed
// connections. The probe that is setting out stands in for a clock.
func (w *Walker) retransmit() {
	const every = firstRetry / 8
	if len(w.opened) == 0 || !w.moving[0].isProbe() || w.moving[0].launched < w.checkAt {
		return
	}
	now := w.moving[0].launched
	w.checkAt = now + every
	kept := w.opened[:0]
	for _, c := range w.opened {
		if now <= c.restUntil || w.review(&c, now) {
			kept = append(kept, c)
		}
	}
	clear(w.opened[len(kept):])
	w.opened = kept
}

// review sends a connection's retry if that is due, and reports whether it is still to be kept.
func (w *Walker) review(c *watched, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retry < min(c.closed, now+retryAhead) {
		w.built = c.appendAck(w.built[:0], c.ours, packet.SYN)
		w.reply(c.router, c.retry, &c.dice)
		c.retry += c.retry - c.opened + firstRetry
	}
	if c.closed <= c.retry {
		c.restUntil = min(c.closed, now) + disorder
	}
	if c.closed+disorder >= now {
		return true
	}
	if i := c.find(&c.flow); i >= 0 && c.opens[i].halfOpen == c.halfOpen {
		c.opens = slices.Delete(c.opens, i, i+1)
	}
	return false
}

// HalfOpen counts the connections that all listeners hold at a time, which
// must be within a second of the newest packet.
func (n *Network) HalfOpen(at clock.Time) (count int) {
	t := at.Sub(n.start)
	for i := range n.hosts {
		h := &n.hosts[i]
		h.mu.Lock()
		for _, c := range h.opens {
			if c.opened <= t && t < c.closed {
				count++
			}
		}
		h.mu.Unlock()
	}
	return count
}
