package api

import (
	"net/netip"

	"hopscope/internal/model/clock"
)

// Exposure is what all the flows of one look-up run into. Those of several shards add up.
type Exposure struct {
	// Flows counts, for each place that was asked about, those that run into it. Back counts those that cross its links the other way.
	Flows, Back []int
	// Sent and Lost count two minutes of probes to destinations that have ever answered.
	Sent, Lost uint64
	// Probed is when any of them last had a probe sent, or 0. Heard is the newest evidence of an agent that still probes one.
	Probed, Heard clock.Time
	Sites         []string

	// AtHop is set if the query is about a link, or an address that a router answers from.
	AtHop bool
	// Prefix is the one that the query stands for, if it is about destinations. Unseen counts the watched prefixes in it with no fresh reply.
	Prefix netip.Prefix
	Unseen int
}

// Add takes in another shard's answer to the same question.
func (x *Exposure) Add(other *Exposure) {
	for i, n := range other.Flows {
		x.Flows[i], x.Back[i] = x.Flows[i]+n, x.Back[i]+other.Back[i]
	}
	x.Sent, x.Lost, x.Sites = x.Sent+other.Sent, x.Lost+other.Lost, append(x.Sites, other.Sites...)
	x.Probed, x.Heard, x.AtHop = max(x.Probed, other.Probed), max(x.Heard, other.Heard), x.AtHop || other.AtHop
}

// AgentLoss sums the loss of some of an agent's flows, over the last half minute.
type AgentLoss struct {
	Agent       string
	Flows, Loss float64
}

// Uplink sums up the flows that leave a site through one network, over the last half minute.
type Uplink struct {
	Site string
	// ASN is 0 if no network on their way is known.
	ASN uint32
	// Loss is summed over Flows, and RTTMs over the Timed ones.
	Flows, Loss, Timed, RTTMs float64
}
