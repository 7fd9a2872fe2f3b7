package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A Node is a router, a site, or one of a site's egresses, by a name that every shard gives it. It is never 0.
type Node uint64

// A Hop is a node on a flow's path. A site and its egresses have the TTL of the site's last router.
type Hop struct {
	Node Node
	TTL  uint8
	// Sprayed is set if a balancer spreads packets over the hops since the last node, which are then left blank.
	Sprayed bool
}

// A Course is the nodes that a flow passes: its site unless it is bound to an egress, its egress if that is known, and the routers that answer.
// Where a site has egresses, its own routers are left out, since policy and no hash picks the way on from there.
type Course []Hop

// A Goal is where a flow ends. Last is the last router that answers, or 0, and Gap counts the hops that may lie between it and Dest.
type Goal struct {
	Dest topo.IP
	Last Node
	Gap  uint8
}

// courses reads flows' paths for one question.
type courses struct {
	*Shard
	egresses egresses
	table    *nodeTable
	scratch  Course
}

func (s *Shard) courses() *courses {
	return &courses{Shard: s, egresses: s.egresses(), table: s.nodes()}
}

func (r *courses) router(id topo.AddrID) Node { return r.table.routers[id] }

// OriginNode returns the node of a site, or of one of its egresses.
func OriginNode(site, egress string) Node {
	return Node(xxhash.Sum64String(site)*31+xxhash.Sum64String(egress)) | 1
}

// of returns a flow's course, which holds until the next call.
func (r *courses) of(f *topo.Flow) Course {
	c, site, way, ttl := r.scratch[:0], r.topo.Sites[f.Site].Name, r.egresses.wayOut(f), uint8(0)
	if way.inside > 0 {
		ttl = f.Path.TTL[way.inside-1]
	}
	if !way.bound {
		c = append(c, Hop{OriginNode(site, ""), ttl, false})
	}
	if way.egress != "" {
		c = append(c, Hop{OriginNode(site, way.egress), ttl, false})
	}
	for i := way.inside; i < int(f.Path.Len); i++ {
		link, ttl := &r.topo.Links[f.Path.Link[i]], f.Path.TTL[i]
		sprayed := f.Path.Scattered & (1<<ttl - 1) >> max(int(ttl-link.Hidden)-2, 0)
		c = append(c, Hop{r.router(link.Far), ttl, sprayed != 0})
	}
	r.scratch = c
	return c
}

// goal has no last router for a trace that a fault may have cut short.
func (r *courses) goal(f *topo.Flow) Goal {
	g := Goal{Dest: f.Tuple.Dst}
	if f.Path.Len == 0 || !f.Path.Reached && r.topo.Dests[f.Dest].Answers {
		return g
	}
	last := r.topo.Links[f.Path.Link[f.Path.Len-1]].Far
	if g.Last = r.router(last); f.Path.Reached {
		g.Gap = f.Path.Tail
	} else if len(r.topo.Out(last)) > 0 {
		g.Gap = 1
	}
	// Sprayed probes may take branches of unequal lengths, so that a trace skips the last router and shows no hole.
	if f.Path.Scattered != 0 {
		g.Gap = max(g.Gap, 1)
	}
	return g
}

// goals finds where the flows to some destinations end.
func (r *courses) goals(dests []topo.DestID) (goals []Goal) {
	for i, dest := range dests {
		if i%warmAhead == 0 {
			r.warmDests(dests[i:min(i+warmAhead, len(dests))])
		}
		first := len(goals)
		for _, id := range r.topo.DestFlows(dest) {
			if g := r.goal(&r.topo.Flows[id]); r.listed(id) && !slices.Contains(goals[first:], g) {
				goals = append(goals, g)
			}
		}
	}
	return goals
}

// warmDests fetches the first flow to each, which is often the only one.
func (r *courses) warmDests(dests []topo.DestID) {
	ids := make([]topo.FlowID, 0, warmAhead)
	for _, dest := range dests {
		if flows := r.topo.DestFlows(dest); len(flows) > 0 {
			ids = append(ids, flows[0])
		}
	}
	r.warmPaths(ids)
}

// toAgent reports whether a flow runs between agents.
func (s *Shard) toAgent(f *topo.Flow) bool {
	return f.Guest || f.Reflects || slices.ContainsFunc(s.topo.DestFlows(f.Dest), func(id topo.FlowID) bool { return s.tally.Flows[id].Peer })
}

// origins numbers the sites and egresses of one finding.
type origins struct {
	sites   []topo.Site
	names   []string
	numbers map[origin]uint32
	// plain has one more than the number of each site with no egress, which most flows are.
	plain []uint32
}

type origin struct {
	site   topo.SiteID
	egress string
}

func (s *Shard) origins() origins {
	return origins{sites: s.topo.Sites, numbers: map[origin]uint32{}, plain: make([]uint32, len(s.topo.Sites))}
}

func (o *origins) number(site topo.SiteID, egress string) uint32 {
	if egress == "" && o.plain[site] > 0 {
		return o.plain[site] - 1
	}
	n, known := o.numbers[origin{site, egress}]
	if !known {
		n, o.names = uint32(len(o.names)), append(o.names, evidence.Origin.Join(o.sites[site].Name, egress))
		o.numbers[origin{site, egress}] = n
	}
	if egress == "" {
		o.plain[site] = n + 1
	}
	return n
}
