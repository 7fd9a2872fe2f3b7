package shard

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// mostUnseen bounds the results that an agent must make up for, to some seconds' worth.
const mostUnseen = 2000

// Dimness is kept for an agent most of whose results are on flows that the map has no room for. The few others keep no site fresh.
type Dimness struct {
	// Unseen is by how many they lately outnumber the others.
	Unseen int
	Since  clock.Time
}

// noteSight is given the flows of a batch's results, with 0 for those that the map lacks.
func (s *Shard) noteSight(agent topo.AgentID, flows []topo.FlowID) {
	a, crowded := &s.topo.Agents[agent], s.Rationed > 0 || s.topo.FlowCount() >= s.topo.MostFlows
	// An agent may go on probing a refused flow without stating it again.
	site := s.topo.Sites[a.Site].Name
	if crowded && s.CrowdedUntil[site] != 0 && slices.Contains(flows, 0) {
		s.crowd(site)
	}
	dim, was := s.Dim[a.Name]
	if !was && !crowded {
		return
	} else if !was {
		dim.Since = a.Newest
	}
	for _, id := range flows {
		if id == 0 {
			dim.Unseen++
		} else {
			dim.Unseen--
		}
	}
	if dim.Unseen <= 0 {
		delete(s.Dim, a.Name)
		return
	}
	if s.Dim == nil {
		s.Dim = map[string]Dimness{}
	}
	s.Dim[a.Name] = Dimness{min(dim.Unseen, mostUnseen), dim.Since}
}

// ownSites lists the shard's sites, each as of the newest result from an agent that is mostly watched.
func (s *Shard) ownSites() (sites []topo.Site) {
	dimmed := map[topo.SiteID]clock.Time{}
	for name := range s.Dim {
		if id := s.topo.FindAgent(name); id != 0 {
			dimmed[s.topo.Agents[id].Site] = 0
		} else {
			delete(s.Dim, name)
		}
	}
	for i := 1; len(dimmed) > 0 && i < len(s.topo.Agents); i++ {
		a := &s.topo.Agents[i]
		if newest, is := dimmed[a.Site]; is {
			dimmed[a.Site] = max(newest, s.lastSeen(a))
		}
	}
	for id, site := range s.topo.Sites {
		if newest, is := dimmed[topo.SiteID(id)]; is {
			site.Newest = newest
		}
		if site.Name != "" && s.owns(site.Name) {
			sites = append(sites, site)
		}
	}
	return sites
}

func (s *Shard) lastSeen(a *topo.Agent) clock.Time {
	if dim, is := s.Dim[a.Name]; is {
		return dim.Since
	}
	return a.Newest
}

// Visitors lists other shards' sites that are watched here, once for each agent. One that changes its site keeps its shard until it restarts.
func (s *Shard) Visitors() (sites []topo.Site) {
	for i := range s.topo.Agents {
		a := &s.topo.Agents[i]
		if site := s.topo.Sites[a.Site].Name; site != "" && !s.owns(site) && s.planner.Incarnation(a.Name) != 0 {
			sites = append(sites, topo.Site{Name: site, Newest: s.lastSeen(a)})
		}
	}
	return sites
}

// Lacks reports whether a site is this shard's, and not on its map.
func (s *Shard) Lacks(site string) bool { return s.owns(site) && s.topo.FindSite(site) == 0 }
