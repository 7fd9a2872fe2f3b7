package emu

import (
	"cmp"
	"net/netip"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
)

// The TTLs that replies start with, as on common routers and on Linux hosts.
const (
	routerTTL = 255
	hostTTL   = 64
)

// question is a packet that has earned a reply, or has come to a policer, and
// goes on if the buckets allow it.
type question struct {
	trip *trip
	// voice is set if a router answers, and host if a target has details.
	voice *voice
	host  *host
	// meter is the host's.
	meter   *meter
	policer *policer
	// askers is the host's, if its answer is an ICMP error.
	askers *askers
	// does is what the target does with the packet.
	does scenario.Answers
	// expiredAt is the address that says "time exceeded", if that is the reply, and
	// first the arc that it must leave by, or none.
	expiredAt netip.Addr
	first     int32
	// refused is set by Settle.
	refused bool
}

func (t *trip) isProbe() bool {
	const flags = packet.SYN | packet.ACK | packet.RST
	return t.Kind == packet.Datagram || t.Kind == packet.EchoRequest || t.Kind == packet.Segment && t.TCPFlags&flags == packet.SYN
}

// expire handles a packet whose TTL ran out at r. Replies earn no error.
func (w *Walker) expire(t *trip, r *router) {
	if t.isReply || t.Kind.IsError() {
		return
	}
	if from, first := w.net.errorSource(t, r); from.IsValid() {
		w.ask(question{trip: t, voice: r.voice, expiredAt: from, first: first})
	}
}

// errorSource returns the address from which r says that t has expired, and the
// arc that this binds the error to, or none.
func (n *Network) errorSource(t *trip, r *router) (from netip.Addr, first int32) {
	switch from = r.voice.addr.like(t.Flow.Src); {
	case from.IsValid():
		return from, none
	case t.arc == none:
		return n.agents[t.agent].gateway.like(t.Flow.Src), none
	case r.egress && !r.labelSwitched:
		// Linux picks the error's way out by the hash of the packet that caused it.
		asker, _ := n.find(t.Flow.Src)
		back := trip{at: t.at, router: t.router, hash: t.hash, dice: dice(t.dice.roll())}
		back.Flow, back.routes = t.Flow, n.routes.table(asker.router, t.at)
		back.entry = back.routes.entry(t.router)
		if first = back.choose(r); first != none {
			return n.inbound[first^1].like(t.Flow.Src), first
		}
	}
	return n.inbound[t.arc].like(t.Flow.Src), none
}

// reachTarget handles a packet that got to a host or to a router's own address.
func (w *Walker) reachTarget(t *trip) {
	q := question{trip: t, does: t.to.answers.To(&t.Flow)}
	if t.to.host != none {
		q.host = &w.net.hosts[t.to.host]
		if q.meter = q.host.meter; q.does == scenario.UDP || q.does == scenario.Prohibited {
			q.askers = q.host.askers
		}
	}
	if q.does == scenario.Listen && t.endsHandshake() {
		q.host.reset(t)
	}
	if q.does == scenario.Nothing || !t.isProbe() || t.dice.hits(t.to.loss) ||
		q.host != nil && t.dropped(q.host.losses) {
		return
	}
	if t.to.isRouter {
		q.voice = w.net.routers[t.router].voice
	}
	if t.probe != nil {
		t.probe.Arrived = true
	}
	w.ask(q)
}

func (w *Walker) ask(q question) {
	switch {
	case q.voice != nil && q.voice.silentAt(q.trip.at):
	case w.part != nil:
		w.askOwners(q)
	case w.holding && (q.voice != nil && q.voice.limited || q.meter != nil || q.askers != nil):
		q.trip = w.copyOf(q.trip)
		w.hold(q, q.trip.at)
	case q.granted():
		w.answer(q)
	}
}

func (w *Walker) copyOf(t *trip) *trip {
	kept := w.newTrip(t.bytes())
	buffer, parsed := kept.buffer, kept.Packet
	*kept = *t
	kept.buffer, kept.Packet = buffer, parsed
	return kept
}

// granted spends the tokens that the packet needs, if there are any.
func (q *question) granted() bool {
	t := q.trip
	if q.policer != nil {
		return q.policer.passes(t)
	}
	return q.meter.grants(t.at) && q.askers.grants(t.at, t.Flow.Src) && (q.voice == nil || q.voice.grants(t.at, t.Flow.Src))
}

func (w *Walker) answer(q question) {
	t := q.trip
	at, ttl := t.at, uint8(hostTTL)
	var odd quirks
	if q.host != nil {
		odd = q.host.quirks
	}
	if q.voice != nil {
		at, ttl, odd = at+addedDelay(q.voice.delays, at), routerTTL, cmp.Or(odd, q.voice.quirks)
	}
	if t.bytes(); q.does != scenario.Listen || t.probe != nil {
		w.built = w.net.buildReply(w.built, &q, ttl)
	} else if !w.listen(q) {
		return
	}
	if t.dice.hits(odd.late) {
		at += odd.lateBy
	}
	copies := 1
	if t.dice.hits(odd.duplicate) {
		copies = 2
	}
	for range copies {
		if back := w.reply(t.router, at, &t.dice); back != nil {
			back.probe, back.own = t.probe, q.voice != nil || t.agent != none && t.router != t.to.router
			w.net.startError(back, &q)
		}
	}
}

// buildReply builds, in buffer, the reply to any question but a real SYN for a listener.
func (n *Network) buildReply(buffer []byte, q *question, ttl uint8) []byte {
	t, b := q.trip, buffer[:0]
	switch {
	case q.expiredAt.IsValid() && n.routers[t.router].labelSwitched:
		return packet.AppendError(b, packet.TimeExceeded, q.expiredAt, ttl, t.Raw, labelStack(t))
	case q.expiredAt.IsValid():
		b = packet.AppendError(b, packet.TimeExceeded, q.expiredAt, ttl, t.Raw, nil)
	case q.does == scenario.Prohibited:
		b = packet.AppendProhibited(b, t.Flow.Dst, ttl, t.Raw)
	case t.Kind == packet.Datagram:
		b = packet.AppendAnswer(b, &t.Packet, ttl)
	default:
		return packet.AppendAnswer(b, &t.Packet, ttl)
	}
	if q.voice != nil && q.voice.shortQuotes && t.Flow.Src.Is4() {
		return packet.Requote(b, t.ShortQuote())
	}
	return quoteInFull(b, &t.Packet)
}

// quoteInFull lengthens the quote in an error, which the packet package stops at 128 bytes.
func quoteInFull(icmpError []byte, original *packet.Packet) []byte {
	if len(original.Raw) <= 128 {
		return icmpError
	}
	return packet.Requote(icmpError, original.LongQuote())
}

// startError sets a "time exceeded" on its way: into a tunnel, or by the link that it is from.
func (n *Network) startError(back *trip, q *question) {
	if !q.expiredAt.IsValid() {
		return
	}
	if back.first = q.first; n.routers[back.router].labelSwitched {
		back.board()
	}
}

// reply queues the packet just built, to start at a router. It returns nil if that is malformed.
func (w *Walker) reply(router int32, at time.Duration, d *dice) *trip {
	back := w.newTrip(w.built)
	if back != nil {
		back.at, back.launched, back.dice, back.router, back.isReply = at, at, dice(d.roll()), router, true
		w.waiting = append(w.waiting, back)
	}
	return back
}
