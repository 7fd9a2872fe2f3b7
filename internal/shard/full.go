package shard

import (
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// fullFor outlasts the wait until an agent is asked again for the flows that were refused.
const fullFor = 2 * time.Minute

// noteRefusals follows a cut.
func (s *Shard) noteRefusals() {
	if s.topo.Refused {
		s.topo.Refused, s.fullUntil = false, s.tally.Now.Add(fullFor)
	}
	for site, until := range s.CrowdedUntil {
		if until == 0 {
			s.CrowdedUntil[site] = s.tally.Now.Add(fullFor)
		} else if until <= s.tally.Now {
			delete(s.CrowdedUntil, site)
		}
	}
}

// Full reports whether the map has lately refused a flow for lack of room. A snapshot does not hold it.
func (s *Shard) Full() bool { return s.tally.Now < s.fullUntil }

// admit puts an agent's flow on the map, and reports whether it is there.
func (s *Shard) admit(agent topo.AgentID, incarnation uint64, def *evidence.FlowDef) bool {
	before := s.topo.Refused
	s.topo.Refused = false
	id := s.topo.Define(agent, incarnation, def)
	if s.topo.Refused {
		s.crowd(s.topo.Sites[s.topo.Agents[agent].Site].Name)
	}
	s.topo.Refused = s.topo.Refused || before
	return id != 0
}

// crowd notes that a site has a flow with no room on the map. The next cut dates that.
func (s *Shard) crowd(site string) {
	if s.CrowdedUntil == nil {
		s.CrowdedUntil = map[string]clock.Time{}
	}
	s.CrowdedUntil[site] = 0
}

// Crowded lists, by name, the sites that are not wholly watched, since the map has lately had no room for some of their flows.
func (s *Shard) Crowded() []string { return slices.Sorted(maps.Keys(s.CrowdedUntil)) }
