package emu

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// This file lets a model without packets use the walk that packets take.

// mostSprays bounds the walks that one itinerary takes through per-packet balancers.
const mostSprays = 96

// Itinerary is where a probe and its reply go.
type Itinerary struct {
	// Outcome is that of the quickest way.
	Outcome
	// Legs are the way out and the way back.
	Legs [2]Leg
	// Router is where the probe ends, and ByRouter is set if that router is the one to answer.
	Router   int32
	ByRouter bool
	// Varies is set if per-packet balancing changes who answers.
	Varies bool
}

// Leg is the arcs that a packet crosses: twice a link's index, plus 1 from b to a.
type Leg struct {
	Arcs []int32
	// Shares is empty if every packet crosses every arc. Otherwise it has the share that crosses each.
	Shares []float32
}

// notes follows one probe, and makes the choices of per-packet balancers for it.
type notes struct {
	*Itinerary
	// On each leg, the digits of turn pick the branches, of which there were ways.
	turn, ways [2]int
	again      bool
	last       int32
}

func (o *notes) cross(n *Network, t *trip) {
	side := 0
	if t.isReply || t.probe.Arrived {
		side = 1
	}
	if n.routers[t.router].perPacket {
		var one [1]int32
		arcs := t.routes.next(t.router, &one)
		t.next = arcs[o.turn[side]%len(arcs)]
		o.turn[side], o.ways[side] = o.turn[side]/len(arcs), o.ways[side]*len(arcs)
	}
	if side == 0 {
		o.last = n.arcs[t.next].to
	}
	leg := &o.Legs[side]
	if o.again {
		if i := slices.Index(leg.Arcs, t.next); i >= 0 {
			leg.Shares[i]++
			return
		}
	}
	leg.Arcs, leg.Shares = append(leg.Arcs, t.next), append(leg.Shares, 1)
}

// Itinerary follows a probe as Probe does, along every branch of each per-packet balancer.
// It reuses the slices in it. A packet that is lost goes no further, so the network should lose none.
func (w *Walker) Itinerary(at clock.Time, flow evidence.Flow, ttl uint8, it *Itinerary) {
	for i := range it.Legs {
		it.Legs[i] = Leg{Arcs: it.Legs[i].Arcs[:0], Shares: it.Legs[i].Shares[:0]}
	}
	from, _ := w.net.find(flow.Src)
	to, _ := w.net.find(flow.Dst)
	w.notes = &notes{Itinerary: it}
	walks := 1
	for turn := 0; turn < walks; turn++ {
		*w.notes = notes{Itinerary: it, turn: [2]int{turn, turn}, ways: [2]int{1, 1}, again: turn > 0, last: from.router}
		got := w.Probe(at, flow, ttl)
		it.Varies = turn > 0 && (it.Varies || got.From != it.From)
		if turn == 0 || got.From.IsValid() && (!it.From.IsValid() || got.RTT < it.RTT) {
			it.Outcome, it.Router, it.ByRouter = got, w.notes.last, !got.Arrived || to.isRouter
		}
		for _, ways := range w.notes.ways {
			for step := walks; walks%ways != 0 && walks < mostSprays; {
				walks = min(walks+step, mostSprays)
			}
		}
	}
	w.notes = nil
	for i := range it.Legs {
		leg := &it.Legs[i]
		for j := range leg.Shares {
			leg.Shares[j] /= float32(walks)
		}
		if walks == 1 {
			leg.Shares = leg.Shares[:0]
		}
	}
}

// Routes reports whether an arc is among its router's next links toward another router.
func (n *Network) Routes(arc, dest int32, at clock.Time) bool {
	routes := n.routes.table(dest, at.Sub(n.start))
	return slices.Contains(routes.next(n.arcs[arc^1].to, new([1]int32)), arc)
}
