package shard

import (
	"math"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// Branches has, for a node after a fault, those before it from which some flow goes there by way of the fault, in order.
// A route is the cheapest between any two of its nodes, so any flow that passes both could have been hashed onto that way.
type Branches map[Node][]Node

func (b Branches) has(from, to Node) bool {
	_, found := slices.BinarySearch(b[to], from)
	return found
}

// add reports whether the branch is new.
func (b Branches) add(from, to Node) bool {
	at, found := slices.BinarySearch(b[to], from)
	if !found {
		b[to] = slices.Insert(b[to], at, from)
	}
	return !found
}

// Count counts the pairs of nodes.
func (b Branches) Count() (n int) {
	for _, starts := range b {
		n += len(starts)
	}
	return n
}

// Vicinity is what the map shows of the ways across a fault.
type Vicinity struct {
	Branches Branches
	// Before has the fewest hops from each node to the fault's far end, and After those from there on, by any of the map's links.
	Before, After map[Node]uint8
	// Flows counts those across it.
	Flows int
}

// NewVicinity returns an empty one.
func NewVicinity() *Vicinity {
	return &Vicinity{Branches{}, map[Node]uint8{}, map[Node]uint8{}, 0}
}

// Add takes in another shard's part.
func (v *Vicinity) Add(part *Vicinity) {
	if part == nil {
		return
	}
	v.Flows += part.Flows
	for to, starts := range part.Branches {
		for _, from := range starts {
			v.Branches.add(from, to)
		}
	}
	for node, hops := range part.Before {
		lower(v.Before, node, hops)
	}
	for node, hops := range part.After {
		lower(v.After, node, hops)
	}
}

func lower(distances map[Node]uint8, node Node, hops uint8) bool {
	old, known := distances[node]
	if known && old <= hops {
		return false
	}
	distances[node] = hops
	return true
}

// A walk of farHops from a fault covers most of the map. A list of traffic needs it only where packets are sprayed, which is over few hops.
const sprayedHops, farHops = 3, 8

// vicinity goes by all flows across the links, by whatever egress, and by the map for so many hops each way.
func (r *courses) vicinity(links map[topo.LinkID][]int, since clock.Time, farthest uint8) *Vicinity {
	v := NewVicinity()
	if len(links) == 0 {
		return v
	}
	r.spread(v.Before, links, farthest, true)
	r.spread(v.After, links, farthest, false)
	for id := range r.warmed(r.across(links)) {
		if !r.currentAt(id, links, since) {
			continue
		}
		flow := &r.topo.Flows[id]
		c := r.of(flow)
		for i, l := range flow.Path.Links() {
			if links[l] != nil && !r.mistraced(l) {
				v.cross(c, flow.Path.TTL[i])
			}
		}
	}
	return v
}

// mistraced reports whether one flow alone joins two busy addresses, of which the far one is reached from another router by many.
// A rare trace has a wrong hop, and would put all the traffic of that hop's router beside the fault.
func (r *courses) mistraced(id topo.LinkID) bool {
	const busy = 128
	l := &r.topo.Links[id]
	if len(r.topo.LinkFlows(id)) > 1 || l.Hidden > 0 || l.Near == 0 {
		return false
	}
	others, router := 0, r.chart.Router(r.topo.Addr(l.Near))
	for _, in := range r.topo.In(l.Far) {
		switch other := &r.topo.Links[in]; {
		case in == id || other.Hidden > 0:
		case r.chart.Router(r.topo.Addr(other.Near)) == router:
			return false
		default:
			others += len(r.topo.LinkFlows(in))
		}
	}
	return others >= busy && r.topo.AddrFlows(l.Near).GetCardinality() >= busy
}

// spread walks the map away from the links, upstream or downstream.
func (r *courses) spread(distances map[Node]uint8, links map[topo.LinkID][]int, farthest uint8, upstream bool) {
	var queue []Node
	// Most links lead to an address that was reached as soon before. This has one more than the hops of that time.
	reached := make([]uint8, len(r.topo.Addrs))
	reach := func(addr topo.AddrID, hops uint8) {
		if addr == 0 || hops > farthest || reached[addr] != 0 && reached[addr] <= hops+1 {
			return
		}
		reached[addr] = hops + 1
		if lower(distances, r.router(addr), hops) {
			queue = append(queue, r.router(addr))
		}
	}
	for id := range links {
		if l := &r.topo.Links[id]; !upstream {
			reach(l.Far, 0)
		} else if !r.isUplink(id) {
			reach(l.Near, 1+l.Hidden)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, addr := range r.table.addrs[queue[0]] {
			hops := distances[queue[0]] + 1
			if upstream {
				r.topo.WarmLinks(r.topo.In(addr))
				for _, id := range r.topo.In(addr) {
					reach(r.topo.Links[id].Near, hops+r.topo.Links[id].Hidden)
				}
			} else {
				r.topo.WarmLinks(r.topo.Out(addr))
				for _, id := range r.topo.Out(addr) {
					reach(r.topo.Links[id].Far, hops+r.topo.Links[id].Hidden)
				}
			}
		}
	}
}

// isUplink reports whether a link starts within a site. The ways that lead there end there.
func (r *courses) isUplink(link topo.LinkID) bool {
	flows := r.topo.LinkFlows(link)
	if len(flows) == 0 {
		return r.topo.FindLink(0, r.topo.Links[link].Near, 0) != 0
	}
	// Only its own shard knows where a guest's site ends.
	return !slices.ContainsFunc(flows, func(id topo.FlowID) bool {
		f := &r.topo.Flows[id]
		return !f.Guest && slices.Index(f.Path.Links(), link) > r.egresses.wayOut(f).inside
	})
}

// cross adds a course that meets the fault on its way into a TTL.
func (v *Vicinity) cross(c Course, ttl uint8) {
	v.Flows++
	at := slices.IndexFunc(c, func(h Hop) bool { return h.TTL >= ttl })
	for i := range at {
		for j := at; j < len(c); j++ {
			if v.Branches.add(c[i].Node, c[j].Node) {
				lower(v.Before, c[i].Node, ttl-c[i].TTL)
				lower(v.After, c[j].Node, c[j].TTL-ttl)
			}
		}
	}
}

// Fork returns the last node of a course from which a way leads across the fault to a later one, or -1.
// Such a way is one that a flow has taken, or one that just fits where its packets are sprayed.
func (v *Vicinity) Fork(c Course) int {
	fork := -1
	for j := len(c) - 1; j > fork+1; j-- {
		if c[j].Sprayed && v.fitsSprayed(c[j-1], c[j]) {
			return j - 1
		}
		if !v.endsAt(c[j].Node) {
			continue
		}
		for i := j - 1; i > fork; i-- {
			if v.Branches.has(c[i].Node, c[j].Node) {
				fork = i
			}
		}
	}
	return fork
}

// endsAt reports whether a flow goes on from the fault to a node.
func (v *Vicinity) endsAt(node Node) bool { return len(v.Branches[node]) > 0 }

// sparse reports whether too few flows are traced across the fault to show the ways that lead there and on.
func (v *Vicinity) sparse() bool {
	const enough = 32
	return v.Flows < enough
}

// mayLeadTo is endsAt, unless that cannot be told.
func (v *Vicinity) mayLeadTo(node Node) bool {
	_, follows := v.After[node]
	return follows && (v.sparse() || v.endsAt(node))
}

// fitsSprayed reports whether a way across the fault just fits between two hops.
func (v *Vicinity) fitsSprayed(from, to Hop) bool {
	return v.hops(from.Node, to.Node) == int(to.TTL-from.TTL) && v.mayLeadTo(to.Node)
}

// Ties reports whether the map has a way across the fault between two nodes of a course that takes just as many hops, and so may cost the same.
func (v *Vicinity) Ties(c Course) bool {
	// Longer ways mostly match by chance.
	const longest = 6
	for i, from := range c {
		for _, to := range c[i+1:] {
			if hops := v.hops(from.Node, to.Node); hops <= longest && hops == int(to.TTL)-int(from.TTL) {
				return true
			}
		}
	}
	return false
}

// Touches reports whether a course passes one of the fault's routers, or the one before them.
func (v *Vicinity) Touches(c Course) bool {
	return slices.ContainsFunc(c, func(h Hop) bool {
		before, leads := v.Before[h.Node]
		after, follows := v.After[h.Node]
		return leads && before <= 2 || follows && after == 0
	})
}

// Hides reports whether a way across the fault fits into a hole of a course, which has so many unknown hops at its end.
func (v *Vicinity) Hides(c Course, gap uint8) bool {
	for i, to := range c[1:] {
		if v.hops(c[i].Node, to.Node) <= int(to.TTL-c[i].TTL) || v.sparse() && v.fitsBefore(c[i], c[i+1:]) {
			return true
		}
	}
	before, leads := v.Before[c[len(c)-1].Node]
	return leads && before <= gap
}

// fitsBefore reports whether the hops after a hole lie just as far behind the fault as they would if it were in that hole.
func (v *Vicinity) fitsBefore(last Hop, rest Course) bool {
	return rest[0].TTL > last.TTL+1 && slices.ContainsFunc(rest, func(h Hop) bool {
		after, follows := v.After[h.Node]
		farEnd := int(h.TTL) - int(after)
		return follows && farEnd > int(last.TTL) && farEnd <= int(rest[0].TTL)
	})
}

// Surfaces reports whether a course comes out of a hole at one of the fault's far ends.
func (v *Vicinity) Surfaces(c Course) bool {
	for i, to := range c[1:] {
		if after, follows := v.After[to.Node]; follows && after == 0 && to.TTL > c[i].TTL+1 {
			return true
		}
	}
	return false
}

// hops is the length of the shortest way across the fault between two nodes.
func (v *Vicinity) hops(from, to Node) int {
	before, leads := v.Before[from]
	if after, follows := v.After[to]; leads && follows {
		return int(before + after)
	}
	return math.MaxInt
}
