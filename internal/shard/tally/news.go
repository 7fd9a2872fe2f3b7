package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// Item is a result that was bad, or is of a followed flow.
type Item struct {
	At clock.Time
	// Before is the time of the flow's latest result until this one, news or not. It is 0 at a hop.
	Before clock.Time
	Flow   topo.FlowID
	Cell
	// RTT is the least round trip in milliseconds, or 0.
	RTT    float32
	TTL    uint8
	OneWay bool
	// Recent is set if it is new enough to raise suspicion.
	Recent bool
	// Unsure is for the reader to set, as in seam.Count.
	Unsure bool
	// LostOut and LostBack are as in evidence.Probes.
	LostOut, LostBack uint8
}

// News is what the last cut brought, beyond sums.
type News struct {
	// Items are in the order in which they were added.
	Items []Item
	// Traced lists the flows that a trace was applied to, and Moves counts those that it put on another path.
	Traced []topo.FlowID
	Moves  int
	// Expired lists the flows that were taken off the map.
	Expired []topo.FlowID
}

func (n *News) reset() {
	*n = News{Items: emptied(n.Items), Traced: emptied(n.Traced), Expired: n.Expired[:0]}
}

func (n *News) add(r *Result, rtts []float32, before, at clock.Time, c Cell, recent bool) {
	item := Item{At: at, Before: before, Flow: r.Flow, Cell: c, TTL: r.TTL, OneWay: r.OneWay, Recent: recent}
	if !r.OneWay {
		item.LostOut, item.LostBack = uint8(r.Arrived>>8), uint8(r.Arrived)
	}
	if len(rtts) > 0 {
		item.RTT = slices.Min(rtts)
	}
	n.Items = append(n.Items, item)
}
