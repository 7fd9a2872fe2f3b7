// Package graph is what one agent knows of the paths that leave it, pooled over
// all destinations. It answers two questions: which hops need no probe, and
// where a branch may still be hiding.
package graph

import (
	"net/netip"
	"time"

	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// MaxTTL is the length of the longest path that can be mapped.
const MaxTTL = 40

// Host is an address that answers probes, with the load put on it.
type Host struct {
	Allowance pace.Allowance
	// Checks spaces out the part of it that goes to checks while holes wait.
	Checks pace.Allowance
	// Ration is what the router gives this agent alone.
	Ration pace.Ration
	// Slowest is a fading maximum of its round trips.
	Slowest time.Duration
	// Lease is the most packets a second to aim at the address, if Leased.
	// Extra is granted on top for an investigation.
	Lease, Extra float32
	Leased       bool
	// Strain rises with each question that goes unanswered, and falls with each answer.
	Strain uint8
	// Nearest is the TTL of its reply that had passed the fewest routers, or 0.
	Nearest uint8
	// Eased is when a router with no lease began to climb from the rate in Lease, or 0.
	Eased clock.Time
	// Missed is when a kept flow last went without an answer for want of allowance.
	Missed clock.Time
	// Asked and Answered count since the last batch.
	Asked, Answered uint32

	Addr  netip.Addr
	nodes *Node
}

// Steadiness says whether one flow always meets the same node.
type Steadiness uint8

// A node is Presumed steady until it is found to follow a per-packet balancer.
// It is then Doubted until repeated probes prove it Steady or PerPacket.
const (
	Presumed Steadiness = iota
	Doubted
	Steady
	PerPacket
)

// Node is an address at one TTL. Branches of unequal length therefore never mix.
type Node struct {
	// Carried is set once a padded probe has got past it.
	Carried bool
	Host    *Host
	// Before is the answering hop last seen before this one. It is more than one
	// TTL back if those between have never answered.
	Before *Node
	// Beyond spaces out the probes of silent hops after this node.
	Beyond pace.Allowance
	// Stirred is when flows were last found to have moved just after this node.
	Stirred clock.Time
	// RTT is the least seen.
	RTT time.Duration

	sameHost *Node
	in, out  *Edge
	precedent
	entry
	// unheard counts the flows that got no answer at each TTL before this one, nearest first.
	unheard [6]uint8

	// Kept counts the flows through the node that are probed end to end.
	Kept       int32
	TTL        uint8
	Flags      evidence.HopFlags
	Steadiness Steadiness
	// End marks a destination.
	End bool
	// Tested says that this node's balancing has been checked for being per
	// packet, and Sprays that it is.
	Tested, Sprays bool
	// AfterSilence says that the hop before it has ignored patient questions.
	AfterSilence bool
	// Silences counts the unanswered probes just before this node.
	Silences uint8
}

// NoteRTT takes a measured round trip. A zero is no measurement.
func (n *Node) NoteRTT(rtt time.Duration) {
	if rtt > 0 && (n.RTT == 0 || rtt < n.RTT) {
		n.RTT = rtt
	}
}

// Solid reports whether links may start or end at n, which may be nil.
func (n *Node) Solid() bool {
	return n != nil && !n.Erratic() && n.Flags&evidence.ZeroTTL == 0
}

// Erratic reports whether a flow that met n once may miss it the next time.
func (n *Node) Erratic() bool { return n.Steadiness == Doubted || n.Steadiness == PerPacket }

// Graph is the pooled map.
type Graph struct {
	// Root is the agent, at TTL 0.
	Root *Node
	// Nodes and Fans are in the order found. A fan that was merged into another
	// stays, with no width.
	Nodes []*Node
	Fans  []*Fan

	hosts  map[netip.Addr]*Host
	levels [MaxTTL + 1]level
}

// New returns an empty graph.
func New() *Graph {
	return &Graph{Root: &Node{Host: &Host{}}, hosts: map[netip.Addr]*Host{}}
}

// Size is the number of nodes and addresses held.
func (g *Graph) Size() int { return len(g.Nodes) + len(g.hosts) }

// Host returns the record of addr, adding it if it is new.
func (g *Graph) Host(addr netip.Addr) *Host {
	h := g.hosts[addr]
	if h == nil {
		h = &Host{Addr: addr}
		g.hosts[addr] = h
	}
	return h
}

// Known returns the record of addr, or nil.
func (g *Graph) Known(addr netip.Addr) *Host { return g.hosts[addr] }

// Node returns the node of h at ttl, adding it if it is new. A destination is a
// different node from a router that answers from the same address.
func (g *Graph) Node(h *Host, ttl int, end bool) *Node {
	if n := h.Find(ttl, end); n != nil {
		return n
	}
	h.nodes = &Node{Host: h, TTL: uint8(ttl), End: end, sameHost: h.nodes}
	g.Nodes = append(g.Nodes, h.nodes)
	g.levels[ttl].add(h.nodes)
	return h.nodes
}

// MarkPerPacket records that one flow met both n and another node at n's TTL.
// before is the hop ahead of them, or nil.
func (n *Node) MarkPerPacket(before *Node) {
	n.Steadiness = PerPacket
	n.doubtSuccessors()
	if before.Solid() {
		before.Sprays = true
		before.doubtSuccessors()
	}
}

func (n *Node) doubtSuccessors() {
	for e := n.out; e != nil; e = e.nextOut {
		e.Far.Doubt()
	}
}

// Doubt withholds trust from n until it is proved steady.
func (n *Node) Doubt() {
	if n.Steadiness == Presumed && !n.End {
		n.Steadiness = Doubted
	}
}

// Find returns the node of h at ttl, or nil.
func (h *Host) Find(ttl int, end bool) *Node {
	n := h.nodes
	for n != nil && (int(n.TTL) != ttl || n.End != end) {
		n = n.sameHost
	}
	return n
}
