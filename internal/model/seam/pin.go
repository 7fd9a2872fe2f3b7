package seam

import (
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A Key names a flow for good. Unlike a FlowID, it holds after any part of the system has lost its memory.
type Key struct {
	Agent string
	Tuple evidence.Flow
	// Echo is as in Flow. The agent at Tuple.Dst then sends the probes, and Agent only answers them.
	Echo bool
}

// Key returns the flow's lasting name.
func (f *Flow) Key() Key { return Key{f.Agent, f.Tuple, f.Echo} }

// A Pin has a flow held, probed and reported for as long as Orders list it, whether it is answered or not.
// An agent that does not have the flow makes it and traces it. It lets go of one whose destination is no longer
// a target, or is forbidden. A pin holds no state: saying it again changes nothing.
// Of several pins with one Key, the highest rates, the latest Retrace and the earliest Past serve all.
type Pin struct {
	Key
	// Rate is the extra end-to-end probes a second, and may be 0. They come before those of trials, out of a reserved share
	// of the agent's rate, and within the destination's cap.
	Rate float32
	// HopRate is the probes a second at the hop at TTL, if that is not 0 and has an address. They keep within the router's limit.
	// Pins with one Key may aim at several hops. None can be aimed at those of an Echo.
	TTL     uint8
	HopRate float32
	// Retrace asks for every hop to be measured again, until Flow.Traced is no earlier than this.
	Retrace clock.Time
	// Urgent is set if no hush may hold it back.
	Urgent bool
	// Past, if not 0, asks for the counts that a shard holds from that time on, which go back 2 minutes at most.
	// It is answered whenever the pin or this value is new to the shard, so such counts may repeat earlier ones.
	Past clock.Time
}

// Pinned is the news of a pinned flow. There is none while no shard has a trace of it.
type Pinned struct {
	Key
	// Flow is set when the pin is new to the shard, when the path, Traced or Live changes, and every 2 s besides.
	// Its ID serves in a trial's orders. It may never have been answered, and its ID changes if the shard has forgotten it.
	Flow *Flow
	// Counts holds the probes that have come in, end to end and at the pins' hops, however old, whoever ordered them.
	// Those sent before the flow took its present path are left out. They are in no order of time.
	Counts []Count
}
