package seam

import (
	"iter"
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// FlowID names a flow on every node, and is never used for another. Its top byte is its shard.
type FlowID uint64

// Shard returns the shard that owns the flow.
func (id FlowID) Shard() int { return int(id >> 56) }

// Flow is a traced flow that has been answered at least once, or that a trial has called for. Loose flows never cross the seam.
type Flow struct {
	ID          FlowID
	Agent, Site string
	Tuple       evidence.Flow
	// Prefix is the watched prefix of the destination, or else its /24 or /48.
	Prefix netip.Prefix
	// Share is the flow's part of all traffic. It adds up to about 1 over the fleet.
	Share float32
	// Rate is its steady probes a second.
	Rate float32
	// Peer is set if it runs between two agents, so that it has one-way counts.
	// The traced way back of such a flow is a Peer flow too, from the far agent.
	Peer bool
	// Echo is set on such a way back. Probes ordered on it go on the flow that it answers, and none can be aimed at its hops.
	Echo bool
	// Live is set if an agent takes orders for it. A recorded flow is not, nor one that was retired.
	Live bool
	// Well is set once it has had a run of probes with hardly any loss. Choked is set if it never has,
	// and has lost a quarter of its probes, as across a policer that is always full.
	Well, Choked bool
	// Hushed is when a hush last held it, if one has lately. Trials are told when that begins.
	Hushed clock.Time

	// Hops[i] is the router at TTL i+1. The destination is no hop.
	Hops []Hop
	// Reached is set if the destination comes right after Hops.
	Reached bool
	// Back is how many hops the destination's replies travel, or 0 if unknown.
	Back uint8
	// Since is when the flow was first seen on this path. Filling a hole leaves it alone.
	// Traced is the time of its last trace, and Moved is set if it had another path before.
	Since, Traced clock.Time
	Moved         bool
	// MayHaveMoved is set if a hop was withdrawn, or a hole filled with a link that others had just moved onto, and no timely reply has come since.
	MayHaveMoved bool
	// Usual is its round trip in good times, or 0 if not yet known. Jitter is the mean deviation.
	Usual, Jitter time.Duration
}

// Hop is one TTL of a path.
type Hop struct {
	// Addr is the zero Addr if no router is known there.
	Addr netip.Addr
	// RTT is the least round trip seen, and Back the hops that replies travel. Either is 0 if unknown.
	RTT  time.Duration
	Back uint8
	// Fresh is set if it answered the trace at Flow.Traced.
	Fresh bool
	// Unheard is set if it was asked, and has never answered this flow.
	Unheard bool
	// Sprayed is set if it follows a per-packet balancer, so that it differs from probe to probe.
	Sprayed bool
	// Tunnel is set if it quoted an MPLS label, so that its replies may go on to the tunnel's end first.
	Tunnel bool
}

// Step is a stretch of a path, from one address to the next over Gap hops that have none.
// A flow's first step is from its source. Its last has no Far, and ends the path.
type Step struct {
	Near, Far netip.Addr
	Gap       uint8
}

// Steps yields the flow's steps in order, each with the TTL of its near end.
func (f *Flow) Steps() iter.Seq2[int, Step] {
	return func(yield func(int, Step) bool) {
		near, at := f.Tuple.Src, 0
		for i := range f.Hops {
			if far := f.Hops[i].Addr; far.IsValid() {
				if !yield(at, Step{near, far, uint8(i - at)}) {
					return
				}
				near, at = far, i+1
			}
		}
		yield(at, Step{Near: near, Gap: uint8(len(f.Hops) - at)})
	}
}
