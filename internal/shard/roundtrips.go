package shard

import "hopscope/internal/shard/tally"

// roundTrips is the latest round trip of one way to one prefix. An egress probes each flow too seldom to wait for a long run of slow replies.
type roundTrips struct {
	// Only the flows that were answered in the newest window with any answer count.
	window, flows, timely int
	// onceMs adds up the lateness of the flows that have had just one slow reply, and ms all else.
	ms, onceMs float32
}

func (r *roundTrips) add(window int, d *tally.Delay) {
	if r.flows == 0 || window < r.window {
		*r = roundTrips{window: window}
	}
	if window > r.window {
		return
	}
	r.flows++
	r.ms += d.Usual
	switch {
	case d.Run <= 0 || d.Wavered:
		r.timely++
	case d.Run == 1:
		r.onceMs += d.Excess
	default:
		r.ms += d.Excess
	}
}

// mean takes single slow replies for chance, unless several flows agree. It is 0 with no flows.
func (r *roundTrips) mean() float32 {
	if r.timely == 0 && r.flows > 1 {
		return (r.ms + r.onceMs) / float32(r.flows)
	}
	return r.ms / float32(max(r.flows, 1))
}
