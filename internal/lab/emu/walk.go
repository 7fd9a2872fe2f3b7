package emu

import (
	"slices"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Deliver takes a packet that reaches an agent at the given time, which may
// be in the future. The packet is valid only during the call.
type Deliver func(at clock.Time, ipPacket []byte)

// Send walks a packet that leaves an agent at the given time, and any reply
// that it causes. It reports false if the packet is malformed, has a wrong
// checksum or is not from an agent's address. deliver may call Send.
func (n *Network) Send(at clock.Time, ipPacket []byte, deliver Deliver) bool {
	w := n.walkers.Get().(*Walker)
	defer n.walkers.Put(w)
	return w.Send(at, ipPacket, deliver)
}

// Flight is a packet's state as it passes between walkers that host different routers.
type Flight struct {
	// At is when the packet gets to the end of Arc, from the scenario's start.
	At time.Duration
	// Launched is when it set out. It keeps the routes of that moment, so a
	// reroute cannot trap it in a loop.
	Launched time.Duration
	Dice     uint64
	// Arc is twice the link's index, plus 1 from b to a.
	Arc int32
	// Borrowed says that the packet bears another site's address than its sender's.
	Borrowed bool
}

// Border takes the packets that leave a walker's share of the network. They
// are valid only during the call.
type Border interface {
	Deliver(agent int, at clock.Time, ipPacket []byte)
	Forward(router int, f Flight, ipPacket []byte)
}

// Walker is one goroutine's handle on a network. Its callbacks must not use it.
type Walker struct {
	net *Network
	// hosted is nil for a walker that has every router.
	hosted  []bool
	border  Border
	deliver Deliver

	// Trips wait to set out, move in the convoy, or are spare.
	waiting, moving, spare []*trip
	// due are those of the convoy that move in this round.
	due []*trip
	// paths is nil unless CachePaths was called. warmth only keeps the compiler from dropping reads that fetch ahead.
	paths  *pathCache
	warmth uint64
	// built is where a packet is put together.
	built []byte

	holding         bool
	held, answering []question
	turns           [settlers][]turn
	// part is nil unless Confine was called.
	part *part
	handshakes
	probeID uint16
	one     [1]Probe
	// notes is set during Itinerary.
	notes *notes
}

// Walker returns a handle that has every router.
func (n *Network) Walker() *Walker { return &Walker{net: n} }

// Share returns a handle that has only the hosted routers. It is fed by
// Enter, Resume and Flush. With hosted nil it has them all.
func (n *Network) Share(hosted []bool, border Border) *Walker {
	return &Walker{net: n, hosted: hosted, border: border}
}

// trip is a packet on its way in one direction.
type trip struct {
	// The packet is at router, and came in by arc or from agent. Either may be
	// none. It leaves by next, which comes from entry.
	router, arc, agent, next int32
	entry                    entry
	// sender is the agent that sent it, or none.
	sender int32
	// ttl runs ahead of the bytes, which are mended only when someone sees them.
	ttl uint8
	// own says that the router made the packet, and so is not forwarding it.
	own, isReply bool
	// first is the arc that a reply must start on, or none.
	first int32
	// riding is set while an error follows its probe's flow, ride, through an MPLS tunnel.
	riding bool
	// policed is set for a probe that was held at its next link's policer, and has passed.
	policed bool
	// borrowed is as in Flight.
	borrowed bool

	// round counts the links that it has crossed in this convoy, or is none once its trip has ended.
	round int32
	// It has crossed ran links of run, which may be nil. key is that of a run from this router, or 0.
	ran int32
	run *runSlot
	key uint64

	routes       table
	at, launched time.Duration
	hash         flowHash
	dice         dice
	to           place
	// probe takes the packet's outcome in place of the walker's callbacks.
	probe *Probe

	packet.Packet
	buffer []byte
	ride   evidence.Flow
}

// steering returns the flow that routers go by.
func (t *trip) steering() *evidence.Flow {
	if t.riding {
		return &t.ride
	}
	return &t.Flow
}

// load copies a packet into the trip.
func (t *trip) load(ipPacket []byte) bool {
	t.buffer = append(t.buffer[:0], ipPacket...)
	if t.Parse(t.buffer) != nil {
		return false
	}
	t.ttl, t.hash = t.TTL, hashFlow(&t.Flow)
	return true
}

func (t *trip) bytes() []byte {
	if t.TTL != t.ttl {
		t.TTL = t.ttl
		packet.SetTTL(t.Raw, t.ttl)
	}
	return t.Raw
}

// Send is Network.Send without the cost of finding a walker.
func (w *Walker) Send(at clock.Time, ipPacket []byte, deliver Deliver) bool {
	ok := w.Queue(Owner, at, ipPacket, deliver)
	w.Flush()
	return ok
}

// Queue is Send for many packets in a row, and several times faster on a large
// network. They may wait until Flush, and all go to the latest deliver.
func (w *Walker) Queue(by Sender, at clock.Time, ipPacket []byte, deliver Deliver) bool {
	w.deliver = deliver
	return w.Enter(by, at, ipPacket)
}

// Enter is Queue for a walker made by Share. The sender's router must be hosted.
func (w *Walker) Enter(by Sender, at clock.Time, ipPacket []byte) bool {
	t := w.newTrip(ipPacket)
	if t == nil {
		return false
	}
	if !t.Verify() || !w.fromAgent(t, by, at.Sub(w.net.start)) {
		w.release(t)
		return false
	}
	if w.handsOverBorrowed(t, by) {
		w.release(t)
	} else {
		w.begin(t)
	}
	return true
}

// fromAgent puts a packet at its sender's router, if this walker has that.
func (w *Walker) fromAgent(t *trip, by Sender, at time.Duration) bool {
	if !w.net.embark(t, by) || w.hosted != nil && !w.hosted[t.router] {
		return false
	}
	t.at, t.launched = at, at
	identity := uint64(t.Seq)<<32 ^ uint64(t.IPID)<<24 ^ uint64(t.BareChecksum())<<8 ^ uint64(t.ttl)
	if t.borrowed || by.Egress != 0 {
		// Equal packets that leave at one moment by two ways must not share their luck.
		identity = mix(identity, uint64(t.agent)<<8|uint64(by.Egress))
	}
	t.dice = dice(mix(mix(w.net.seed, t.hash.fiveTuple), mix(uint64(at), identity)))
	return true
}

// Resume carries on with a packet that another walker gave to its Border. It
// reports false if the packet is damaged or was not meant for this walker.
func (w *Walker) Resume(f Flight, ipPacket []byte) bool {
	n := w.net
	if f.Arc < 0 || int(f.Arc) >= len(n.arcs) || w.hosted != nil && !w.hosted[n.arcs[f.Arc].to] {
		return false
	}
	t := w.newTrip(ipPacket)
	if t == nil {
		return false
	}
	if !t.Verify() {
		w.release(t)
		return false
	}
	t.at, t.launched, t.dice, t.router, t.arc = f.At, f.Launched, dice(f.Dice), n.arcs[f.Arc].to, f.Arc
	t.borrowed = f.Borrowed
	// No error but one in a tunnel leaves a label-switched router with its whole TTL.
	if t.Kind == packet.TimeExceeded && t.ttl == routerTTL && n.routers[n.arcs[f.Arc^1].to].labelSwitched {
		t.board()
	}
	w.begin(t)
	return true
}

// leave is a packet's time in a router. It reports whether the packet goes on, and sets next if it is bound to a link.
func (w *Walker) leave(t *trip) bool {
	n := w.net
	if t.policed {
		return true
	}
	if t.agent != none && t.dropped(n.agents[t.agent].losses) {
		return false
	}
	r := &n.routers[t.router]
	if t.riding && (!r.labelSwitched || t.router == t.to.router) && !n.alight(t) {
		return false
	}
	last := t.router == t.to.router
	if consumed := last && t.to.isRouter; !consumed && !t.own && !w.forwards(t, r) {
		return false
	}
	if t.agent != none && n.agents[t.agent].resets(&t.Flow) && t.isProbe() {
		w.answer(question{trip: t, does: scenario.TCP})
		return false
	}
	if last {
		w.arrive(t)
		return false
	}
	if t.agent != none {
		if n.agents[t.agent].nat.refuses(t) {
			return false
		}
		n.agents[t.agent].nat.translate(t)
	}
	t.next, t.first = t.first, none
	return true
}

// advance takes a packet that has left a router over one link or a run of them, and reports whether it goes on.
func (w *Walker) advance(t *trip) bool {
	if t.run != nil && t.ran == 0 {
		return w.replay(t)
	}
	if t.next != none {
		return w.cross(t)
	}
	r := &w.net.routers[t.router]
	if t.next = t.choose(r); t.next == none {
		return false
	}
	if w.paths != nil {
		w.record(t, t.hasOneWay(r))
	}
	return w.cross(t)
}

// hasOneWay reports whether r sends every packet of the flow by the same link, for as long as the routes hold.
func (t *trip) hasOneWay(r *router) bool {
	return !r.perPacket && (r.events == nil || r.events.rehashes == nil) || len(t.routes.next(t.router, new([1]int32))) == 1
}

// forwards spends one TTL at the router, and reports whether the packet goes on.
func (w *Walker) forwards(t *trip, r *router) bool {
	if r.stamps && t.HasOptions() {
		w.net.stamp(t)
	}
	if !t.riding && !t.spendTTL(r) {
		w.expire(t, r)
		return false
	}
	return r.events == nil || !t.dropped(r.events.losses)
}

// spendTTL reports whether the packet has the TTL to pass r.
func (t *trip) spendTTL(r *router) bool {
	if r.tunnel {
		return true
	}
	if t.ttl == 0 || t.ttl == 1 && !r.forwardZeroTTL {
		return false
	}
	t.ttl--
	return true
}

func (a *agent) resets(f *evidence.Flow) bool {
	return f.Proto == evidence.TCP && slices.Contains(a.resetPorts, f.DstPort)
}

// choose returns the arc by which the packet leaves r, or none.
func (t *trip) choose(r *router) int32 {
	if t.entry > 0 && t.routes.patch == nil {
		return int32(t.entry - 1)
	}
	var one [1]int32
	arcs := t.routes.next(t.router, &one)
	var random uint64
	switch {
	case len(arcs) == 0:
		return none
	case len(arcs) == 1:
		return arcs[0]
	case r.perPacket:
		random = t.dice.roll()
	default:
		random = mix(r.saltAt(t.at), t.hashAt(r))
	}
	return arcs[below(random, uint64(len(arcs)))]
}

// hashAt returns the hash of the fields that r balances on.
func (t *trip) hashAt(r *router) uint64 {
	hash := t.hash
	if r.symmetric {
		hash = hashSymmetric(t.steering())
	}
	if r.perDestination || r.echoByAddress && t.steering().Proto == evidence.ICMP {
		return hash.addrs
	}
	return hash.fiveTuple
}

// cross moves a packet over its next link, and reports whether it is still this walker's.
func (w *Walker) cross(t *trip) bool {
	if w.notes != nil {
		w.notes.cross(w.net, t)
	}
	a := &w.net.arcs[t.next]
	if a.events != nil {
		if t.borrowed && a.events.checksSource || !w.police(t, a.events.policer) || t.dropped(a.events.losses) {
			return false
		}
		t.at += addedDelay(a.events.delays, t.at)
	}
	// Loss reads the word's top half and jitter its bottom half.
	random := t.dice.roll()
	t.at += a.delay + time.Duration(below(random<<32, uint64(a.jitter)))
	t.router, t.arc, t.agent, t.own = a.to, t.next, none, false
	if a.loss.hits(random) {
		return false
	}
	if w.hosted != nil && !w.hosted[t.router] {
		w.border.Forward(int(t.router), Flight{t.at, t.launched, uint64(t.dice), t.arc, t.borrowed}, t.bytes())
		return false
	}
	return true
}

// arrive ends a trip at the address that it was sent to.
func (w *Walker) arrive(t *trip) {
	n := w.net
	if w.handsOverArrived(t) {
		return
	}
	if t.to.nat != none {
		if !n.agents[t.to.nat].nat.restore(t) {
			return
		}
		t.to, _ = n.sources.get(t.Flow.Dst)
	}
	// An agent that is also a target leaves pings and SYNs to its host.
	if t.to.agent == none || t.to.isTarget && t.Kind != packet.Datagram && (t.isProbe() || t.endsHandshake()) {
		w.reachTarget(t)
		return
	}
	if t.dropped(n.agents[t.to.agent].losses) {
		return
	}
	if t.probe == nil && t.Kind == packet.Segment && t.TCPFlags&(packet.ACK|packet.RST) == packet.ACK {
		w.resetFromAgent(t)
	}
	switch {
	case t.probe != nil:
		w.observe(t)
	case w.border != nil:
		w.border.Deliver(int(t.to.agent), n.start.Add(t.at), t.bytes())
	default:
		w.deliver(n.start.Add(t.at), t.bytes())
	}
}
