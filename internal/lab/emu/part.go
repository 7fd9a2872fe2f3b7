package emu

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Several processes may each build the same Network, and divide its sites among them.
// All that a network remembers then has one home:
//
//   - NAT bindings, listeners' connections and askers' buckets go by a packet's source address.
//     So a packet is walked, over all its hops, by the process that has that address's site.
//   - A bucket that all senders share is used only in the process that owns it. A walker
//     holds the packet, and sends a TokenRequest there.

// Bucket names a token bucket that all senders share. It is the same in every Network of one scenario.
type Bucket uint32

// A Bucket is its kind, plus bucketKinds times the index of its router, host or arc.
const (
	routerBucket Bucket = iota
	hostBucket
	policerBucket
	bucketKinds
)

// Owner spreads buckets evenly over so many processes.
func (b Bucket) Owner(processes int) int { return int(below(mix(uint64(b), 0), uint64(processes))) }

// TokenRequest is a packet's claim on a bucket, at a time from the scenario's start.
type TokenRequest struct {
	Bucket Bucket
	At     time.Duration
}

// Handover is a packet that another process must go on with.
type Handover struct {
	// Agent is of the site that the packet has come to, or whose address it bears.
	Agent int32
	// Arrived is set if it has crossed its last link. Otherwise it has just been sent.
	Arrived bool
	// By has no agent if the network made the packet.
	By     Sender
	At     clock.Time
	Dice   uint64
	Packet []byte
}

// part is what a walker needs if its process has only some sites.
type part struct {
	from, to  int32
	requests  []TokenRequest
	handovers []Handover
}

// Confine tells the walker that its process has only a range of agents, which are whole sites.
func (w *Walker) Confine(from, to int) { w.part = &part{from: int32(from), to: int32(to)} }

// lacks reports whether another process has an agent. p may be nil.
func (p *part) lacks(agent int32) bool { return p != nil && (agent < p.from || agent >= p.to) }

// Outstanding returns what a confined walker needs from other processes. Both lists are valid until Proceed.
func (w *Walker) Outstanding() ([]TokenRequest, []Handover) { return w.part.requests, w.part.handovers }

// Grant spends a token if there is one. It refuses a bucket that does not exist.
func (n *Network) Grant(r TokenRequest) bool {
	switch i := int(r.Bucket / bucketKinds); r.Bucket % bucketKinds {
	case routerBucket:
		return i < len(n.routers) && n.routers[i].voice.grantsShared(r.At)
	case hostBucket:
		return i < len(n.hosts) && n.hosts[i].meter.grants(r.At)
	default:
		return i < len(n.arcs) && n.arcs[i].events != nil && n.arcs[i].events.policer != nil && n.arcs[i].events.policer.grants(r.At)
	}
}

// Proceed takes the answer to each outstanding request, and forgets the handovers. A packet may be held again further on.
func (w *Walker) Proceed(granted []bool) {
	w.answering, w.held = w.held, w.answering[:0]
	w.part.requests, w.part.handovers = w.part.requests[:0], w.part.handovers[:0]
	for i, q := range w.answering {
		switch {
		case !granted[i]:
		case q.trip.policed:
			w.begin(q.trip)
			continue
		case q.meter != nil:
			q.meter = nil
			w.askOwners(q)
		default:
			w.answer(q)
		}
		w.release(q.trip)
	}
	w.Flush()
}

// TakeOver goes on with another process's packet. It reports false if that is damaged, or is not for this process.
func (w *Walker) TakeOver(h Handover) bool {
	if !h.Arrived {
		return w.Enter(h.By, h.At, h.Packet)
	}
	t := w.newTrip(h.Packet)
	if t == nil {
		return false
	}
	defer w.release(t)
	to, known := w.net.sources.get(t.Flow.Dst)
	if !known || w.part.lacks(to.siteAgent()) {
		return false
	}
	t.at, t.dice, t.to, t.router = h.At.Sub(w.net.start), dice(h.Dice), to, to.router
	w.arrive(t)
	return true
}

// siteAgent returns an agent of the site that the address belongs to, or none.
func (p *place) siteAgent() int32 { return max(p.agent, p.nat) }

// handsOverBorrowed reports whether a packet that is entering bears the address of another process's site.
func (w *Walker) handsOverBorrowed(t *trip, by Sender) bool {
	if w.part == nil || !t.borrowed {
		return false
	}
	source, _ := w.net.sources.get(t.Flow.Src)
	return w.handsOver(t, Handover{Agent: source.siteAgent(), By: by})
}

// handsOverArrived reports whether a packet has come to another process's site.
func (w *Walker) handsOverArrived(t *trip) bool {
	return w.part != nil && t.to.siteAgent() != none && w.handsOver(t, Handover{Agent: t.to.siteAgent(), Arrived: true, By: Sender{Agent: t.sender}, Dice: uint64(t.dice)})
}

func (w *Walker) handsOver(t *trip, h Handover) bool {
	if !w.part.lacks(h.Agent) {
		return false
	}
	h.At, h.Packet = w.net.start.Add(t.at), slices.Clone(t.bytes())
	w.part.handovers = append(w.part.handovers, h)
	return true
}

// askOwners tries a question's buckets in the order of granted, and stops at the first shared one.
func (w *Walker) askOwners(q question) {
	switch t := q.trip; {
	case q.meter != nil:
		w.request(q, hostBucket, t.to.host, t.at)
	case !q.askers.grants(t.at, t.Flow.Src) || q.voice != nil && !q.voice.askers.grants(t.at, t.Flow.Src):
	case q.voice != nil && q.voice.shares():
		w.request(q, routerBucket, t.router, t.at)
	default:
		w.answer(q)
	}
}

func (w *Walker) request(q question, kind Bucket, index int32, at time.Duration) {
	q.trip = w.copyOf(q.trip)
	q.trip.policed = q.policer != nil
	w.held = append(w.held, q)
	w.part.requests = append(w.part.requests, TokenRequest{kind + bucketKinds*Bucket(index), at})
}
