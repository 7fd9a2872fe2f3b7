package planner

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// Clone copies the state quickly. Later changes do not touch the copy.
func (s *State) Clone() State {
	c := *s
	c.Agents = make([]*agent, len(s.Agents))
	for i, a := range s.Agents {
		clone := *a
		clone.Asked, clone.to, clone.places = slices.Clone(a.Asked), topo.RefTable[uint32]{}, topo.RefTable[uint32]{}
		c.Agents[i] = &clone
	}
	c.Buckets.All = slices.Clone(c.Buckets.All)
	c.Buckets.Counts = slices.Clone(c.Buckets.Counts)
	c.Buckets.Unused = slices.Clone(c.Buckets.Unused)
	c.Buckets.Asked, c.Buckets.Limited = slices.Clone(c.Buckets.Asked), slices.Clone(c.Buckets.Limited)
	c.News.Members, c.News.Loans = slices.Clone(c.News.Members), slices.Clone(c.News.Loans)
	c.News.Tallies, c.News.Holds = slices.Clone(c.News.Tallies), slices.Clone(c.News.Holds)
	c.Buckets.Hearings, c.Buckets.index, c.Buckets.guessed = maps.Clone(c.Buckets.Hearings), flat.Index[bucketID]{}, nil
	c.Departed, c.Strained = maps.Clone(c.Departed), maps.Clone(c.Strained)
	c.Links.Summing = slices.Clone(c.Links.Summing)
	return c
}

// Restore takes over a state, with the do-not-probe list that was set when it was cloned,
// and publishes its plans.
func (p *Planner) Restore(s State, forbidden []netip.Prefix) {
	p.State = s
	p.keepForbidden(forbidden)
	if p.Departed == nil {
		p.Departed = map[string]evidence.Hello{}
	}
	if p.Strained == nil {
		p.Strained = map[string][]bucketID{}
	}
	p.scratch = coverScratch{}
	p.Buckets.space = p.space
	p.Buckets.reindex()
	p.byName = map[string]*agent{}
	for _, a := range p.Agents {
		p.byName[a.Name] = a
		a.setFlows(a.Refs, a.Flows)
	}
	p.published.Clear()
	for _, a := range p.Agents {
		if a.Turns > 0 {
			due := a.Reissue
			p.publish(a)
			a.Reissue = due
		}
	}
}
