package api

import (
	"net/netip"

	"hopscope/internal/model/clock"
)

// Subject is what a read asks the health of.
type Subject struct {
	Query
	// Subnet selects the links that are numbered from it.
	Subnet netip.Prefix
	// Traffic is set if it is the flows that the query selects, from end to end. Otherwise it is only the links.
	Traffic bool
	// WholeWay is set if any verdict that those flows cross lies on it, and not only one at the query's addresses or in its AS.
	WholeWay bool
}

// Exposure is what the map shows of a subject. Those of several shards add up.
type Exposure struct {
	// Flows counts, for each place that was asked about, those that run into it. Back counts those that cross its links the other way.
	// MayBe counts the subject's own links that may be the place's, in either direction.
	Flows, Back, MayBe []int
	// Sent and Lost count two minutes of probes to destinations that have ever answered.
	Sent, Lost uint64
	// Probed is when any of its flows last had a probe sent, and Through when one got through, or 0.
	// Heard is the newest evidence of an agent that still probes one.
	Probed, Through, Heard clock.Time
	Sites                  []string

	// AtHop is set if it is about a link, or an address that a router answers from. HasHosts is set if its AS has destinations.
	AtHop, HasHosts bool
	// Prefix is the one that the query stands for, if it is about destinations.
	Prefix netip.Prefix
	// PrefixesUnseen and LinksUnseen count its parts that have no fresh reply.
	PrefixesUnseen, LinksUnseen int
}

// NewExposure returns an empty one, to so many places.
func NewExposure(places int) *Exposure {
	return &Exposure{Flows: make([]int, places), Back: make([]int, places), MayBe: make([]int, places), Sites: []string{}}
}

// Add takes in another shard's answer to the same question.
func (x *Exposure) Add(other *Exposure) {
	for i, n := range other.Flows {
		x.Flows[i], x.Back[i], x.MayBe[i] = x.Flows[i]+n, x.Back[i]+other.Back[i], x.MayBe[i]+other.MayBe[i]
	}
	x.Sent, x.Lost, x.Sites = x.Sent+other.Sent, x.Lost+other.Lost, append(x.Sites, other.Sites...)
	x.Probed, x.Through, x.Heard = max(x.Probed, other.Probed), max(x.Through, other.Through), max(x.Heard, other.Heard)
	x.AtHop, x.HasHosts = x.AtHop || other.AtHop, x.HasHosts || other.HasHosts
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
