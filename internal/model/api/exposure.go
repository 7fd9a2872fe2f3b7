package api

import "hopscope/internal/model/clock"

// Exposure is what all the flows of one look-up run into. Those of several shards add up.
type Exposure struct {
	// Flows counts, for each place that was asked about, those that run into it.
	Flows []int
	// Sent and Lost count two minutes of probes to destinations that have ever answered.
	Sent, Lost uint64
	// Probed is when any of them last had a probe sent, or 0.
	Probed clock.Time
}

// Add takes in another shard's answer to the same question.
func (x *Exposure) Add(other *Exposure) {
	for i, n := range other.Flows {
		x.Flows[i] += n
	}
	x.Sent, x.Lost, x.Probed = x.Sent+other.Sent, x.Lost+other.Lost, max(x.Probed, other.Probed)
}

// Uplink sums up the flows that leave a site through one network, over the last half minute.
type Uplink struct {
	Site string
	// ASN is 0 if no network on their way is known.
	ASN uint32
	// Loss is summed over Flows, and RTTMs over the Timed ones.
	Flows, Loss, Timed, RTTMs float64
}
