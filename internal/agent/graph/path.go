package graph

// Path holds a flow's node at each TTL, from index 1. Nil is a hop that did not
// answer. Index 0 is the agent itself, the graph's root.
type Path []*Node

// At returns the node at ttl, or nil.
func (p Path) At(ttl int) *Node {
	if 0 <= ttl && ttl < len(p) {
		return p[ttl]
	}
	return nil
}

// Links yields each pair of solid nodes with no solid node between them.
func (p Path) Links(yield func(near, far *Node) bool) {
	var near *Node
	for _, far := range p {
		if !far.Solid() {
			continue
		}
		if near != nil && near.TTL > 0 && !yield(near, far) {
			return
		}
		near = far
	}
}

// Count adds a flow on p to the Kept of its nodes and edges, or with -1 takes it away.
func (p Path) Count(delta int32) {
	for near, far := range p.Links {
		// A node may have turned out to be erratic since the flow was added.
		far.Kept = max(0, far.Kept+delta)
		if e := near.Edge(far); e != nil {
			e.Kept = max(0, e.Kept+delta)
			e.Fan.Rests = e.Fan.Rests && delta > 0
		}
	}
}

// Adopt copies a path to d from another graph.
func (g *Graph) Adopt(old Path, d *Dest) Path {
	path := make(Path, len(old))
	for ttl, n := range old {
		if ttl == 0 {
			path[0] = g.Root
		} else if n != nil {
			path[ttl] = g.Node(g.Host(n.Host.Addr), ttl, n.End)
			path[ttl].Flags, path[ttl].Steadiness = n.Flags, n.Steadiness
		}
	}
	for near, far := range path.Links {
		g.Cross(near, far, d)
	}
	return path
}

// Reached reports whether p ends at its destination.
func (p Path) Reached() bool { return len(p) > 0 && p[len(p)-1] != nil && p[len(p)-1].End }

// Fork returns the first TTL at which p and q contradict each other, or 0. A
// hop that did not answer, or is balanced per packet, contradicts nothing.
func (p Path) Fork(q Path) int {
	for ttl := 1; ttl < min(len(p), len(q)); ttl++ {
		a, b := p[ttl], q[ttl]
		if a != b && a != nil && b != nil && (a.End || b.End || !a.Erratic() && !b.Erratic()) {
			return ttl
		}
	}
	if p.Reached() && len(q) > len(p) || q.Reached() && len(p) > len(q) {
		return min(len(p), len(q)) - 1
	}
	return 0
}

// Before returns the last node ahead of ttl, which may be the root.
func (p Path) Before(ttl int) *Node {
	for ttl = min(ttl, len(p)) - 1; p[ttl] == nil; {
		ttl--
	}
	return p[ttl]
}

// Complete returns p with the hops that it lacks taken from old, an earlier
// path that it does not contradict.
func (p Path) Complete(old Path) Path {
	if len(old) > len(p) {
		p = append(p, old[len(p):]...)
	}
	for ttl, n := range p {
		if n == nil {
			p[ttl] = old.At(ttl)
		}
	}
	return p
}
