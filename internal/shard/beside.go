package shard

import (
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/bits-and-blooms/bitset"

	"hopscope/internal/shard/topo"
)

// beside finds the flows that a hash could have sent across the fault.
func (s *Shard) beside(f *Finding, q *Question) {
	r, from := s.courses(), s.origins()
	j, links := r.junctions(q.Vicinity), s.indexFaults(q.Places).byLink
	for id := range s.warmed(j.flows()) {
		flow := &s.topo.Flows[id]
		if !j.mayFork(flow) || r.egresses.bound(flow) || !s.currentAt(id, links, q.Since) {
			continue
		}
		// A branch from the site itself may leave it by another egress than this flow does.
		if fork := q.Vicinity.Fork(r.of(flow)); fork == 0 {
			f.Ends = append(f.Ends, r.ends(id, &from, "", q.Since))
		} else if fork > 0 {
			f.Ends = append(f.Ends, r.ends(id, &from, r.egresses.wayOut(flow).egress, q.Since))
		}
	}
	f.Sites = from.names
}

// junctions is a vicinity's branches in the shard's own numbers, which rule out most flows without a look at their courses.
type junctions struct {
	*courses
	// A branch's first node has a number from 1, which starts gives by address, and sites by site.
	starts []uint32
	sites  [][]uint32
	// ends has, by address, the numbers of the nodes from which a branch leads there.
	ends []*bitset.BitSet
	// sprayed has the links that a way across the fault just fits.
	sprayed bitset.BitSet
}

func (r *courses) junctions(v *Vicinity) *junctions {
	addrs := len(r.topo.Addrs)
	j := &junctions{courses: r, starts: make([]uint32, addrs), ends: make([]*bitset.BitSet, addrs), sites: make([][]uint32, len(r.topo.Sites))}
	numbers := map[Node]uint32{}
	for end, starts := range v.Branches {
		if len(r.table.addrs[end]) == 0 {
			continue
		}
		from := new(bitset.BitSet)
		for _, start := range starts {
			number := numbers[start]
			if number == 0 {
				number = uint32(len(numbers) + 1)
				numbers[start] = number
			}
			from.Set(uint(number))
		}
		for _, addr := range r.table.addrs[end] {
			j.ends[addr] = from
		}
	}
	for node, number := range numbers {
		for _, addr := range r.table.addrs[node] {
			j.starts[addr] = number
		}
	}
	for site := range topo.SiteID(len(r.topo.Sites)) {
		for _, node := range r.originsOf(site) {
			if numbers[node] != 0 {
				j.sites[site] = append(j.sites[site], numbers[node])
			}
		}
	}
	j.findSprayed(v)
	return j
}

// originsOf returns the nodes of a site and of its egresses.
func (r *courses) originsOf(site topo.SiteID) []Node {
	nodes := []Node{OriginNode(r.topo.Sites[site].Name, "")}
	for _, e := range r.egresses.bySite[site] {
		nodes = append(nodes, OriginNode(r.topo.Sites[site].Name, e.name))
	}
	return nodes
}

func (j *junctions) findSprayed(v *Vicinity) {
	for node, after := range v.After {
		for i := 0; i < len(j.table.addrs[node]) && v.mayLeadTo(node); i++ {
			for _, id := range j.topo.In(j.table.addrs[node][i]) {
				l := &j.topo.Links[id]
				// A course has the site in place of the routers within it.
				if before, leads := v.Before[j.router(l.Near)]; leads && before+after == l.Hidden+1 || after <= l.Hidden && j.leavesSite(id) {
					j.sprayed.Set(uint(id))
				}
			}
		}
	}
}

// leavesSite reports whether a link's first flow takes it out of its site.
func (j *junctions) leavesSite(id topo.LinkID) bool {
	flows := j.topo.LinkFlows(id)
	if len(flows) == 0 || len(j.egresses.byAgent) == 0 {
		return j.topo.Links[id].Near == 0
	}
	f := &j.topo.Flows[flows[0]]
	return f.Path.Link[min(j.egresses.wayOut(f).inside, topo.MaxLinks-1)] == id
}

// flows returns all that may have a Fork: they pass some branch's start and some branch's end, or a link that fits.
func (j *junctions) flows() *roaring.Bitmap {
	var before, after, sprayed [][]topo.FlowID
	for addr := topo.AddrID(1); int(addr) < len(j.starts); addr++ {
		if j.starts[addr] == 0 && j.ends[addr] == nil {
			continue
		}
		for _, l := range j.topo.In(addr) {
			if j.starts[addr] != 0 {
				before = append(before, j.topo.LinkFlows(l))
			}
			if j.ends[addr] != nil {
				after = append(after, j.topo.LinkFlows(l))
			}
		}
	}
	for site, numbers := range j.sites {
		if numbers != nil {
			before = append(before, j.topo.SiteList(topo.SiteID(site)))
		}
	}
	for l := range j.sprayed.EachSet() {
		sprayed = append(sprayed, j.topo.LinkFlows(topo.LinkID(l)))
	}
	flows := j.topo.Union(before...)
	flows.And(j.topo.Union(after...))
	flows.Or(j.topo.Union(sprayed...))
	return flows
}

// mayFork is false only for a flow that has no Fork.
func (j *junctions) mayFork(f *topo.Flow) bool {
	var room [topo.MaxLinks]uint32
	passed := append(room[:0], j.sites[f.Site]...)
	for _, l := range f.Path.Links() {
		far := j.topo.Links[l].Far
		if f.Path.Scattered != 0 && j.sprayed.Test(uint(l)) {
			return true
		}
		for i := 0; j.ends[far] != nil && i < len(passed); i++ {
			if j.ends[far].Test(uint(passed[i])) {
				return true
			}
		}
		if j.starts[far] != 0 {
			passed = append(passed, j.starts[far])
		}
	}
	return false
}
