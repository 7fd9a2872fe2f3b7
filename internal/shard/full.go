package shard

import "time"

// fullFor outlasts the wait until an agent is asked again for the flows that were refused.
const fullFor = 2 * time.Minute

// noteRefusals follows a cut.
func (s *Shard) noteRefusals() {
	if s.topo.Refused {
		s.topo.Refused, s.fullUntil = false, s.tally.Now.Add(fullFor)
	}
}

// Full reports whether the map has lately refused a flow for lack of room. A snapshot does not hold it.
func (s *Shard) Full() bool { return s.tally.Now < s.fullUntil }
