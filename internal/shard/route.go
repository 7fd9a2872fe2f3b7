package shard

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/shard/planner"
)

// Count is the number of shards. Stored state depends on it.
const Count = planner.Shards

// Of returns the shard that owns a site.
func Of(site string) int { return int(xxhash.Sum64String(site) % Count) }

// Route has a bit for each shard that must be given a batch.
type Route uint16

// Everywhere is the route of a recorded batch, from which each shard takes its own part.
const Everywhere Route = 1<<Count - 1

// Has reports whether the shard is on the route.
func (r Route) Has(shard int) bool { return r>>shard&1 != 0 }

// First returns the lowest shard on the route.
func (r Route) First() int { return bits.TrailingZeros16(uint16(r)) }

// Router sends each start of an agent to the shard of the site that it first states. The zero Router is ready.
// It must see every live batch, in the log's order.
type Router struct {
	// Agents holds each one's last few starts, newest first. They are replaced, never changed.
	Agents map[string][]Start
}

// Start is where one incarnation of an agent is.
type Start struct {
	Incarnation uint64
	Shard       uint8
}

// Route returns where a live batch goes. Site is empty if it states none.
// Results that overtake their agent's first word of a site go everywhere, and wait for their flows there.
func (r *Router) Route(agent string, incarnation uint64, site string) Route {
	const kept = 8
	if shard, known := r.find(agent, incarnation); known {
		return 1 << shard
	}
	starts := r.Agents[agent]
	switch {
	case site == "" && len(starts) > 0:
		return 1 << starts[0].Shard
	case site == "":
		return Everywhere
	case r.Agents == nil:
		r.Agents = map[string][]Start{}
	}
	r.Agents[agent] = slices.Concat([]Start{{incarnation, uint8(Of(site))}}, starts[:min(len(starts), kept-1)])
	return 1 << Of(site)
}

// Find returns the shard that makes the plan of a start of an agent, if one does. That is where its batches
// go, even once a backlog from many earlier starts has pushed it out.
func (r *Router) Find(agent string, incarnation uint64) (shard int, known bool) {
	if shard, known = r.find(agent, incarnation); !known && len(r.Agents[agent]) > 0 {
		return int(r.Agents[agent][0].Shard), true
	}
	return shard, known
}

func (r *Router) find(agent string, incarnation uint64) (shard int, known bool) {
	for _, s := range r.Agents[agent] {
		if s.Incarnation == incarnation {
			return int(s.Shard), true
		}
	}
	return 0, false
}

// Clone returns a copy that later batches do not touch.
func (r *Router) Clone() Router { return Router{maps.Clone(r.Agents)} }
