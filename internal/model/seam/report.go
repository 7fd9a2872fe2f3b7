package seam

import (
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
)

// MaxHarm bounds a report's Harm. Past it, a shard sends an even sample with higher weights.
const MaxHarm = 1024

// Report is what one shard has counted since the cut before. It is a pure function of the log.
// Evidence of unknown age is left out, and so is what an agent sent beyond its plan.
type Report struct {
	Shard int
	// Harm lists the flows whose end-to-end probes were lost or slow.
	Harm []Harm
	// Rates lists the steps whose rate is new, or off the one last reported by a tenth more than chance explains.
	// A shard looks about every 2 s, or in a large fleet every 8 s while its probing holds steady. Each entry holds until the next for its step, and 0 ends it.
	Rates []Rate
	// Backlog lists the probes that an import has brought late and all at once. Rates leave them out.
	Backlog []Backlog
	// Moves counts the flows that got another path. A filled hole is none.
	Moves int
	// Panels rise by trial. Those with no news are left out.
	Panels []Panel
	// Pinned has an entry for each pinned flow with news, in the order of the pins.
	Pinned []Pinned
}

// Harm is one flow's bad probes.
type Harm struct {
	Flow *Flow
	// At is when the last of them was sent.
	At         clock.Time
	Sent, Lost uint32
	// Slow replies came Excess later than is usual for the flow. One late reply alone is not slow.
	Slow   uint32
	Excess time.Duration
	// Weight is the steady probes that each of these stands for: 1, but less
	// while a trial adds to the flow, so that trials raise no alarms.
	Weight float32
	// Chronic is the share of its probes that the flow was losing well before, and may have lost since. It is taken low.
	Chronic float32
}

// Rate is the steady end-to-end probing of one step by one shard, weighted as Harm is.
type Rate struct {
	Step
	// Padded is the part of PerSecond that is on padded flows. A change of under a quarter is not reported.
	PerSecond, Padded float32
	// Share is the part of all traffic that the shard's flows across it stand for.
	Share float32
}

// Backlog is some end-to-end probes across one step.
type Backlog struct {
	Step
	Sent uint32
}

// Panel is the news of the flows that one trial follows.
type Panel struct {
	Trial TrialID
	// Drawn answers the draws and the calls for siblings.
	Drawn []Drawn
	// Changed holds the followed flows whose path, trace time or Live has changed.
	Changed []*Flow
	// Counts holds every probe of a followed flow, at any TTL, whoever ordered it.
	Counts []Count
	// Reach answers a census.
	Reach *Reach
}

// Drawn is a flow that a trial follows from now on.
type Drawn struct {
	Flow *Flow
	// Tag is that of the order.
	Tag uint32
	// Group is the same, and not 0, for flows that a matched draw or a call for siblings took together.
	// It differs between the groups of one shard.
	Group uint32
}

// Count is the outcome of some probes of one flow.
type Count struct {
	Flow FlowID
	// TTL is the hop aimed at, or 0 for the destination.
	TTL uint8
	// At is when the last was sent.
	At         clock.Time
	Sent, Lost uint32
	// OneWay is set if Lost holds only those lost on the flow's own path, and no lost reply.
	OneWay bool
	// Of the Lost to a TCP listener, LostOut were shown never to have arrived, and LostBack to have. Either is as likely to be shown.
	LostOut, LostBack uint8
	// Past is set if it answers Pin.Past, or Draw.Past, which only a flow that is new to the trial does.
	// It then sums 1 s or, further back, 8 s. At is the start of those, and RTT is 0.
	Past bool
	// Unsure is set if the flow may have left its path, since batches of its agent are missing.
	Unsure bool
	// RTT is the least round trip among them, or 0 if there is none.
	RTT time.Duration
}

// Reach is the traffic that crosses a place, in one shard.
type Reach struct {
	Flows int
	Share float64
	Sites []string
	// Senders are those of Sites that have a flow to a prefix, and not only to other agents.
	Senders []string
	// Prefixes are the heaviest, at most MaxPrefixes.
	Prefixes []netip.Prefix
	// PrefixCount counts a prefix that several shards watch only in part, so that shards add up.
	PrefixCount float64
}

// MaxPrefixes bounds the prefixes that a Reach lists.
const MaxPrefixes = 64
