package shard

import "math"

// KeepRecorded stops the shard from forgetting recorded flows, or refusing them. A snapshot does not hold it.
func (s *Shard) KeepRecorded() { s.tally.KeepRecorded, s.topo.MostFlows = true, math.MaxInt }
