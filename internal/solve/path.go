package solve

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// A node is one position on a path. A hole has no address.
// All of a trial's paths through an address share its node, so none is ever changed.
type node struct {
	addr netip.Addr
	seam.Router
	// These are addr, ID and Kin by their numbers on the trial's chart.
	number, id, kin int32
}

var hole = new(node)

func (n *node) hole() bool { return n == hole }

// oneLink reports whether the address may stand for just the link that a probe came in on.
func (n *node) oneLink() bool { return n.Answers == seam.ByLinkIn || n.Answers == seam.Unknown }

func sameNode(a, b *node) bool { return *a == *b }

// agrees reports whether a path that an earlier atlas gave still holds.
func (at *atlas) agrees(path []*node) bool {
	return !slices.ContainsFunc(path[1:len(path)-1], func(n *node) bool { return !n.hole() && n.Router != at.router(n.addr) })
}

// path returns a flow's nodes by TTL, from its source to its destination.
func (v *view) path(f *seam.Flow) []*node {
	if v.chart == nil {
		v.chart = newChart()
	}
	path := append(make([]*node, 0, len(f.Hops)+3), v.chart.end(f.Tuple.Src))
	for i := range f.Hops {
		path = append(path, v.chart.hop(v.atlas, f.Hops[i].Addr))
	}
	if !f.Reached {
		path = append(path, hole) // The rest of the way is not known.
	}
	return append(path, v.chart.end(f.Tuple.Dst))
}

func (c *chart) hop(at *atlas, addr netip.Addr) *node {
	if !addr.IsValid() {
		return hole
	}
	if c.version != at.Version {
		c.version = at.Version
		clear(c.hops)
	}
	number := c.addrs.of(addr)
	n := nodeAt(&c.hops, number)
	if *n == nil {
		*n = &node{addr: addr, Router: at.router(addr), number: number, id: number, kin: number}
		c.numberRouter(*n)
	}
	return *n
}

func (c *chart) numberRouter(n *node) {
	if n.ID != n.addr {
		n.id = c.addrs.of(n.ID)
	}
	if n.Kin != n.addr {
		n.kin = c.addrs.of(n.Kin)
	}
}

// end returns a host's node. It stands for itself, even if its address is a router's.
func (c *chart) end(addr netip.Addr) *node {
	addr = cmp.Or(addr, netip.IPv6Unspecified()) // An end is never a hole, though a file may not know it.
	number := c.addrs.of(addr)
	n := nodeAt(&c.ends, number)
	if *n == nil {
		*n = &node{addr, seam.Router{ID: addr, Kin: addr}, number, number, number}
	}
	return *n
}

func nodeAt(nodes *[]*node, number int32) **node {
	for len(*nodes) <= int(number) {
		*nodes = append(*nodes, nil)
	}
	return &(*nodes)[number]
}

// area is the stub of the flow's target.
func (w *witness) area() place {
	last, silent := w.lastRouter()
	if silent {
		return place{Kind: stub, Far: last.Kin}
	}
	return place{Kind: stub, Near: last.Kin}
}

// lastRouter returns the router before the target. A silent one is told by the last that answers.
func (w *witness) lastRouter() (last *node, silent bool) {
	ttl := len(w.path) - 2
	for w.path[ttl].hole() {
		ttl--
	}
	return w.path[ttl], ttl < len(w.path)-2
}

// meet returns the TTL at which the flow meets a likely router, or -1.
func (w *witness) meet(kin netip.Addr) int {
	for ttl := range w.path {
		if w.path[ttl].Kin == kin {
			return ttl
		}
	}
	return -1
}
