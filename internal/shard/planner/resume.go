package planner

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/plan"
)

// Resume starts the planner again for a centre that may have missed some of its returns.
// Its next return lists all of its agents, so that they keep their targets.
func (p *Planner) Resume() {
	s := State{Clock: p.Clock, Begun: true, Departed: p.Departed}
	// A host that a search found is counted again only as its agents are planned, and the first must not stand for all of its traffic.
	s.Former, s.FormerUntil = map[[16]byte]int32{}, p.Age+agentTimeout
	maps.Copy(s.Former, p.Former)
	for i := range p.Buckets.All {
		if b := &p.Buckets.All[i]; b.Holders > b.Dealt {
			s.Former[b.Addr] = p.sharers(b)
		}
	}
	for _, a := range p.Agents {
		s.Agents = append(s.Agents, &agent{Name: a.Name, Incarnation: a.Incarnation, Hello: a.Hello, Heard: a.Heard, Newest: a.Newest, Reissue: true})
	}
	p.Restore(s, p.bans().prefixes)
	for _, a := range p.Agents {
		p.enrol(a)
	}
}

// Resume comes before the Step that takes the first returns of planners that have resumed.
func (c *Centre) Resume(returns []*Return) {
	for shard, r := range returns {
		listed := map[string]bool{}
		for i := range r.Members {
			listed[r.Members[i].Name] = true
		}
		for _, a := range slices.Clone(c.Members) {
			if a.Shard == shard && !listed[a.Name] {
				c.leave(a)
			}
		}
		c.Gauges.forget(shard)
	}
	// Shares go with each deal. A shard drops any that come before it.
	for _, a := range c.Members {
		a.Reshare = true
	}
	clear(c.Undealt)
}

// Fit drops the targets that the lists no longer give, as when another release has read them.
func (s *CentreState) Fit(targets []plan.Target, forbidden []netip.Prefix) {
	size := int32(len(NewCentre(CentreState{}, targets, forbidden).pool.targets))
	for _, a := range s.Members {
		end, _ := slices.BinarySearch(a.Targets, size)
		a.Targets = a.Targets[:end]
	}
}
