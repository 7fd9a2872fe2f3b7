// Package topo is the map: the agents, flows, paths and links that traces have shown.
//
// Everything lives in flat tables indexed by ids, and ids depend only on the
// order of the log, so they are the same on every replica. Entry 0 of each table
// is unused: an id of 0 means none.
package topo

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// The indexes into the tables of State. They are used again once their entry has expired.
type (
	// FlowID indexes State.Flows.
	FlowID uint32
	// LinkID indexes State.Links.
	LinkID uint32
	// AddrID indexes State.Addrs.
	AddrID uint32
	// DestID indexes State.Dests.
	DestID uint32
	// AgentID indexes State.Agents.
	AgentID uint32
	// SiteID indexes State.Sites.
	SiteID uint32
)

// IP is an address without netip.Addr's pointer.
type IP [16]byte

// IPOf converts an address.
func IPOf(a netip.Addr) IP { return a.As16() }

// Addr converts back.
func (ip IP) Addr() netip.Addr {
	if ip == (IP{}) {
		return netip.Addr{}
	}
	return netip.AddrFrom16(ip).Unmap()
}

// Site is a group of agents that share their way into the network.
type Site struct {
	// Name is empty if the entry is free.
	Name string
	// Newest is the time of the site's latest evidence.
	Newest clock.Time
}

// Agent is one prober, across its restarts.
type Agent struct {
	Name string
	Site SiteID
	// Newest is the time of the agent's latest evidence.
	Newest clock.Time
	Idle   Idle
}

// Dest is a probed address.
type Dest struct {
	IP IP
	// Last is an address of the router just before it, if one ever answered.
	Last AddrID
	// Answers is set once any probe or trace has reached it.
	Answers bool
	// Elsewhere has a bit for each other shard that has recorded flows to it.
	Elsewhere uint16
	Idle      Idle
}

// Addr is an address that a router answers from.
type Addr struct {
	IP IP
	// Site is set for a private gateway address, which other sites may reuse.
	Site SiteID
	// Home is equal for addresses that were the last hop to the same
	// destination, and so are one router. NextHome chains them in a ring.
	Home, NextHome AddrID
	Idle           Idle
	Upset          Upset
}

// Link is a step between two answering hops, across Hidden that did not answer.
type Link struct {
	// Near is 0 for the step from an agent to its first answering hop.
	Near, Far AddrID
	Hidden    uint8
	Idle      Idle
	// Joined and Left are when a retrace last moved a flow onto it and off it.
	Joined, Left clock.Time
}

// Tuple is an evidence.Flow without pointers.
type Tuple struct {
	Src, Dst         IP
	Label            uint32
	SrcPort, DstPort uint16
	Proto            evidence.Proto
	Class            uint8
	Size             uint16
}

// TupleOf converts a flow.
func TupleOf(f evidence.Flow) Tuple {
	return Tuple{IPOf(f.Src), IPOf(f.Dst), f.Label, f.SrcPort, f.DstPort, f.Proto, f.Class, f.Size}
}

// Flow converts back.
func (t Tuple) Flow() evidence.Flow {
	return evidence.Flow{
		Src: t.Src.Addr(), Dst: t.Dst.Addr(), SrcPort: t.SrcPort, DstPort: t.DstPort,
		Proto: t.Proto, Class: t.Class, Size: t.Size, Label: t.Label,
	}
}

// Flow is one agent's fixed flow and its current path. What every result needs comes first.
type Flow struct {
	// Agent is 0 in a free entry.
	Agent AgentID
	Dest  DestID
	// Mirror is the flow that carries this one's replies, if an agent has defined it.
	Mirror FlowID

	Recorded, Loose, Retired bool
	// Moves has a bit for each of the last retraces, newest lowest: 1 if the path changed.
	Moves uint8
	Site  SiteID
	// Ref and Incarnation name the flow to its agent. Recorded flows have neither.
	Ref         evidence.Ref
	Incarnation uint64
	Path        Path

	// Since is when the path was first traced, and Traced when it last was.
	Since, Traced clock.Time
	// Told is the latest time for which a trace has stated the path, even a restated one. Ahead is how far past Since
	// the trace that began the path was dated. They order evidence, and prove nothing fresh.
	Told, Ahead clock.Time
	// Carried has bit t-1 set if no trace after Stated has given an address for TTL t, so that the path has an earlier one's.
	Carried uint64
	Stated  clock.Time
	// Edited is the map's Edits when a trace was last applied.
	Edited uint64
	Tuple  Tuple
	// Rerouted is set if it had another path before.
	Rerouted bool
	// Reflects is set if it is the way back of a peer's flow. A Guest is another shard's flow, held here as such a way back.
	Reflects, Guest bool
	// Shadowed is set once a later flow has the same tuple.
	Shadowed bool
}

// Steerable reports whether an agent holds the flow and would obey orders for it.
func (f *Flow) Steerable() bool { return f.Agent != 0 && !f.Recorded && !f.Retired && !f.Guest }

// Abroad reports whether the flow is a way back whose counts, if there are any, are a guest's in another shard.
func (f *Flow) Abroad() bool { return f.Reflects && f.Mirror == 0 }
