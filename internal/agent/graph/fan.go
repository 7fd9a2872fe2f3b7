package graph

import (
	"iter"
	"math"
)

// MissRate bounds the chance that a fan is closed with an equally likely next
// hop unseen.
const MissRate = 0.01

// poolWidth is the least width at which nodes with the same next hops are taken
// for one router, and share one stopping rule. Those that share a limit are at any width.
const poolWidth = 4

// Dest is one destination's part in the graph.
type Dest struct {
	// open says that any number of new flows may be aimed at the destination.
	open bool
	id   uint16
	// edges holds one edge out of each node on the way there.
	edges []*Edge
}

// NewDest returns a destination. Serial numbers should differ.
func NewDest(serial int, open bool) *Dest {
	return &Dest{open: open, id: uint16(serial%math.MaxUint16 + 1)}
}

func (d *Dest) edgeFrom(near *Node) *Edge {
	for _, e := range d.edges {
		if e.Near == near {
			return e
		}
	}
	return nil
}

// Fan returns the choice that near makes for d, or nil if no flow has shown it.
func (d *Dest) Fan(near *Node) *Fan {
	if e := d.edgeFrom(near); e != nil {
		return e.Fan
	}
	return nil
}

// At yields the nodes at ttl on the way to d.
func (d *Dest) At(ttl uint8) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, e := range d.edges {
			if e.Near.TTL == ttl && !yield(e.Near) {
				return
			}
		}
	}
}

// Width is their number.
func (d *Dest) Width(ttl uint8) (n int) {
	for range d.At(ttl) {
		n++
	}
	return n
}

// Forks reports whether near balances traffic to d, given that one flow went on to far.
func (d *Dest) Forks(near, far *Node) bool {
	e := d.edgeFrom(near)
	return e != nil && (e.Far != far || e.Fan.Width > 1)
}

// Edge is a link that some flow crossed.
type Edge struct {
	Near, Far *Node
	Fan       *Fan
	// Dest is a destination that lies beyond the edge.
	Dest *Dest
	// Kept counts the flows across it that are probed end to end.
	Kept int32
	// Carried is set once a padded probe has crossed it.
	Carried bool

	flows           int32
	nextIn, nextOut *Edge
}

// Holds reports whether e still stands. It falls if an end turns out to be
// balanced per packet, or if a hop that it took for silent has since answered.
func (e *Edge) Holds() bool {
	return e.Near.Solid() && e.Far.Solid() && !e.Far.Skips(e.Near)
}

// Persistent reports whether e, which skips a hop, is all that is known of
// its fan: nothing nearer was ever heard after its near end.
func (e *Edge) Persistent() bool {
	for other := range e.Near.Out {
		if other.Fan == e.Fan && other.Far.TTL < e.Far.TTL {
			return false
		}
	}
	return true
}

// Skips reports whether a hop that is known to answer lies between near and n.
func (n *Node) Skips(near *Node) bool {
	return n.TTL > near.TTL+1 && n.Before.Solid() && n.Before.TTL > near.TTL
}

// Edge returns the edge from n to far, or nil.
func (n *Node) Edge(far *Node) *Edge {
	for e := far.in; e != nil; e = e.nextIn {
		if e.Near == n {
			return e
		}
	}
	return nil
}

// Out yields the edges that leave n, newest first.
func (n *Node) Out(yield func(*Edge) bool) {
	for e := n.out; e != nil && yield(e); {
		e = e.nextOut
	}
}

// Fan is the set of next hops that a node chooses among for some destinations.
// Two sets are merged when one destination is seen to use both.
type Fan struct {
	Near *Node
	// Flows have been seen to take one of Width next hops.
	Flows, Width int32
	// Scouts counts the flows now being aimed at the fan, and Misses those that
	// were aimed at it since one last helped.
	Scouts, Misses int32
	// Rests says that the fan needs no scout. A new next hop or a lost flow clears it.
	Rests bool
}

// Edges yields the fan's edges that still hold.
func (f *Fan) Edges(yield func(*Edge) bool) {
	for e := range f.Near.Out {
		if e.Fan == f && e.Holds() && !yield(e) {
			return
		}
	}
}

// Link records that some flow went from near to far on its way to d, and returns that edge.
func (g *Graph) Link(near, far *Node, d *Dest) *Edge {
	e, sibling := near.Edge(far), d.edgeFrom(near)
	if e == nil {
		e = &Edge{Near: near, Far: far, Dest: d, nextIn: far.in, nextOut: near.out}
		far.in, near.out = e, e
		if sibling != nil {
			e.Fan = sibling.Fan
		} else {
			e.Fan = &Fan{Near: near}
			g.Fans = append(g.Fans, e.Fan)
		}
		e.Fan.Width++
		e.Fan.Rests = far.End && e.Fan.Width == 1 && far.TTL == near.TTL+1
	}
	if sibling == nil {
		d.edges = append(d.edges, e)
	} else if sibling.Fan != e.Fan {
		e.Fan.absorb(sibling.Fan)
	}
	if d.open {
		e.Dest = d
	}
	return e
}

// Cross is Link for a flow that has not been counted before, and so counts toward closing near's fan.
func (g *Graph) Cross(near, far *Node, d *Dest) {
	e := g.Link(near, far, d)
	if far.Skips(near) {
		return // the flow's real next hop went unheard
	}
	if e.Fan.Flows < 2*flowsNeeded(e.Fan.Width) {
		e.Fan.Misses = 0
	}
	e.flows = min(e.flows, math.MaxInt16) + 1
	e.Fan.Flows = min(e.Fan.Flows, math.MaxInt16) + 1
}

func (f *Fan) absorb(other *Fan) {
	for e := range f.Near.Out {
		if e.Fan == other {
			e.Fan = f
		}
	}
	f.Flows, f.Width = f.Flows+other.Flows, f.Width+other.Width
	other.Flows, other.Width, f.Rests = 0, 0, false
}

// Shortfall is how many more flows must cross f before one more next hop is
// ruled out.
func (f *Fan) Shortfall() int {
	if !f.Near.Solid() {
		return 0
	}
	// Width and Flows also count edges that have fallen.
	var width, flows int32
	var far *Node
	for e := range f.Edges {
		width, flows, far = width+1, flows+e.flows, e.Far
	}
	needed := flowsNeeded(max(width, 1))
	if far != nil && flows < 2*needed {
		switch pooled, wider := f.twins(far, width); {
		case far.End && width == 1:
			return 0
		case wider:
			needed *= 2 // it has probably missed a next hop
		default:
			needed -= pooled
		}
	}
	return max(0, int(needed-flows))
}

// Dest returns some destination past f.
func (f *Fan) Dest() *Dest {
	for e := range f.Near.Out {
		if e.Fan == f {
			return e.Dest
		}
	}
	return nil
}

// twins looks at the other fans that reach far, which are likely to be the same
// router entered another way. It adds up the flows of those with f's next hops, and
// reports whether any has a next hop that f lacks.
func (f *Fan) twins(far *Node, width int32) (flows int32, wider bool) {
	for e := far.in; e != nil; e = e.nextIn {
		if e.Fan == f {
			continue
		}
		for theirs := range e.Fan.Edges {
			if f.Near.Edge(theirs.Far) == nil {
				return 0, true
			}
		}
		if e.Fan.Width == f.Width && (width >= poolWidth || f.Near.Host.Ration.Shares(&e.Near.Host.Ration)) {
			flows += e.Fan.Flows
		}
	}
	return flows, false
}

var stoppingTable = func() (table [129]int32) {
	for seen := 1; seen < len(table); seen++ {
		k := float64(seen + 1)
		table[seen] = int32(math.Ceil(math.Log(MissRate/k) / math.Log((k-1)/k)))
	}
	return table
}()

// flowsNeeded is the stopping rule of the multipath detection algorithm: the
// flows that rule out one more next hop when seen have been found.
func flowsNeeded(seen int32) int32 { return stoppingTable[min(int(seen), len(stoppingTable)-1)] }
