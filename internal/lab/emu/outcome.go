package emu

import (
	"cmp"
	"net/netip"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Outcome is what became of one probe.
type Outcome struct {
	// From is who answered. It is the zero Addr if no reply came back.
	From netip.Addr
	RTT  time.Duration
	// ReplyTTL is the TTL left in the reply.
	ReplyTTL uint8
	// Arrived says that the destination got the probe, and Reached that its reply came back.
	Arrived, Reached bool
}

// Probe is one probe of a flow from an agent. A TTL of 0 aims at the destination.
type Probe struct {
	At   clock.Time
	Flow evidence.Flow
	TTL  uint8
	Outcome
}

// ProbeAll fills in the probes' outcomes, playing the far agent for any that
// go to one. They take the same walk as Send's packets and spend the same
// tokens, but leave no listener half open. Each call draws new chances.
func (w *Walker) ProbeAll(probes []Probe) {
	for i := range probes {
		p := &probes[i]
		p.Outcome, w.probeID = Outcome{}, w.probeID%0xfffe+1
		if ttl, id := cmp.Or(p.TTL, hostTTL), w.probeID; p.Flow.Proto == evidence.TCP {
			// A packet's luck comes from its bytes, so a seed's recording must not follow the agent's numbering.
			w.built = packet.AppendSYN(w.built[:0], &p.Flow, ttl, id, uint32(id)<<16|uint32(^id))
		} else {
			w.built = packet.AppendProbe(w.built[:0], &p.Flow, ttl, id)
		}
		if w.sendFor(p, p.At.Sub(w.net.start)); len(w.waiting) >= convoySize {
			w.Flush()
		}
	}
	w.Flush()
}

// Probe is ProbeAll for one probe, which on a large network is several times slower.
func (w *Walker) Probe(at clock.Time, flow evidence.Flow, ttl uint8) Outcome {
	w.one[0] = Probe{At: at, Flow: flow, TTL: ttl}
	w.ProbeAll(w.one[:])
	return w.one[0].Outcome
}

// sendFor queues the packet just built, as part of a probe's round trip.
func (w *Walker) sendFor(p *Probe, at time.Duration) {
	if t := w.newTrip(w.built); t != nil && w.fromAgent(t, Owner, at) {
		t.probe = p
		w.waiting = append(w.waiting, t)
	}
}

// observe handles a probe, or its reply, that has reached an agent.
func (w *Walker) observe(t *trip) {
	switch p := t.probe; {
	case t.Flow.Dst != p.Flow.Src && p.Arrived:
		// A NAT gave the reply to the wrong agent, which does not answer replies.
	case t.Flow.Dst != p.Flow.Src:
		p.Arrived = true
		w.built = w.net.appendResponse(w.built[:0], &t.Packet)
		w.sendFor(p, t.at)
	case !p.From.IsValid():
		p.From, p.RTT, p.ReplyTTL, p.Reached = t.Flow.Src, w.net.start.Add(t.at).Sub(p.At), t.ttl, p.Arrived
	}
}
