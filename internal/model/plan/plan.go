// Package plan defines what the cluster tells an agent to do. A plan has three
// parts that change at different speeds, so each travels only when it changes.
package plan

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Target is a watched prefix.
type Target struct {
	Prefix netip.Prefix `json:"prefix"`
	// Addr is the address to probe. If unset, the agent looks for one that answers.
	Addr netip.Addr `json:"addr,omitzero"`
	// Weight is the prefix's share of traffic, on any scale.
	Weight float64 `json:"weight"`
	// Sites divides the weight among the sites that serve the prefix.
	Sites SiteWeights `json:"-"`
}

// Versions names the parts of a plan that an agent holds. A version is equal
// on every node for equal content, and 0 means none.
type Versions struct {
	Assignment, Coverage, Focus uint64
}

// Outdated is the version of no assignment. An agent that says it holds this gets one, even while another start under its name is planned for.
const Outdated uint64 = 1<<64 - 2

// Update carries the parts that differ from the agent's versions. The rest are nil.
type Update struct {
	Assignment *Assignment `json:"assignment,omitempty"`
	Coverage   *Coverage   `json:"coverage,omitempty"`
	Focus      *Focus      `json:"focus,omitempty"`
}

// Assignment says what to map. It changes when targets or the fleet do.
type Assignment struct {
	Version uint64 `json:"version"`
	// Targets are watched beside any in the agent's own file, most urgent first.
	Targets []Target `json:"targets,omitempty"`
	// Peers are the reflectors to keep one-way flows to.
	Peers []netip.AddrPort `json:"peers,omitempty"`
	// Fleet holds the agents whose probes this agent must reflect.
	Fleet []netip.Addr `json:"fleet,omitempty"`
	// Forbidden addresses are never probed.
	Forbidden []netip.Prefix `json:"forbidden,omitempty"`
}

// Coverage sets the steady rates. It changes every few seconds at most.
type Coverage struct {
	Version uint64 `json:"version"`
	// Rates are end-to-end probes a second. A flow that is not listed yet gets NewFlowRate.
	Rates       []FlowRate `json:"rates,omitempty"`
	NewFlowRate float64    `json:"new_flow_rate"`
	// Leases cap the packets a second aimed at an address, router or target.
	Leases []Lease `json:"leases,omitempty"`
	// HopRate caps them for a router address that has no lease.
	HopRate float64 `json:"hop_rate"`
	// SilentRate caps the probes at a TTL where hardly any of the agent's paths
	// answer. The whole fleet may be asking one router there.
	SilentRate float64 `json:"silent_rate"`
	// TargetRate caps the packets a second to a destination that has no lease. It is small
	// enough for the whole fleet to use at once. Peers are not capped.
	TargetRate float64 `json:"target_rate"`
	// Notes are what the rest of the fleet has shown of this agent's paths. Those of one flow go from far to near.
	Notes []Note `json:"notes,omitempty"`
}

// Note is about the hop at TTL on one flow.
type Note struct {
	Flow evidence.Ref `json:"f"`
	TTL  uint8        `json:"t"`
	Kind NoteKind     `json:"k"`
	Addr netip.Addr   `json:"a"`
	// A Fill holds only while the flow meets Anchor at AnchorTTL, and Next Span hops past TTL.
	// An AnchorTTL of 0 is the agent's site.
	AnchorTTL uint8      `json:"anchor_ttl,omitempty"`
	Anchor    netip.Addr `json:"anchor,omitzero"`
	Next      netip.Addr `json:"next,omitzero"`
	// Stamp names the cause of a Verify. Each new value asks once.
	Stamp clock.Time `json:"stamp,omitempty"`
	// For a Verify, Span is how many hops past TTL are in doubt with it.
	Span uint8 `json:"span,omitempty"`
}

// NoteKind is what a note says.
type NoteKind uint8

// The kinds of note.
const (
	// Fill says that the hop, which the flow lacks, can only be Addr.
	Fill NoteKind = iota
	// Verify says that the hop may no longer be Addr. It must be measured or withdrawn.
	Verify
	// Unsure is a Verify whose cause is no move, but that the hop has never answered this flow.
	Unsure
	// Sprayed says that Addr follows a per-packet balancer.
	Sprayed
	// Identify asks whether the router that answers from Addr holds Next too.
	Identify
)

// FlowRate is one flow's probes a second.
type FlowRate struct {
	Flow evidence.Ref `json:"f"`
	Rate float32      `json:"r"`
}

// Lease is this agent's share of the replies that an address can give.
type Lease struct {
	Addr netip.Addr `json:"a"`
	Rate float32    `json:"r"`
}

// Focus is the work for open investigations. It may change at every cut, goes
// before steady probing, and lapses when the cluster stops answering.
type Focus struct {
	Version uint64  `json:"version"`
	Orders  []Order `json:"orders,omitempty"`
	// Extra is added to the agent's leases while the orders hold.
	Extra []Lease `json:"extra,omitempty"`
	// Pins are the flows that the agent must hold, answered or not, if its hello says that it can. It makes and traces any that it lacks.
	// They hold until the next Focus, and the orders on them last as long as Coverage does.
	Pins []Pin `json:"pins,omitempty"`
	// Loans are its parts in borrowed flows, if it takes pins.
	Loans []Loan `json:"loans,omitempty"`
	// Restate asks for every live flow's definition and path again, because the
	// cluster has results for refs that it does not know. Each new value asks once.
	Restate clock.Time `json:"restate,omitempty"`
}

// Pin is a flow that a verdict rests on.
type Pin struct {
	Flow evidence.Flow `json:"flow"`
	// Listed is set if its destination is among the cluster's targets, whichever agents are assigned it.
	// Otherwise it holds only for a peer, or a target in the agent's own file.
	Listed bool `json:"listed,omitempty"`
}

// Order is extra work on one flow.
type Order struct {
	Flow evidence.Ref `json:"f"`
	// Rate is extra probes a second: end to end, or at hop TTL if that is set.
	Rate float32 `json:"r,omitempty"`
	TTL  uint8   `json:"t,omitempty"`
	// Retrace asks for a trace that measures every hop, or only hop TTL if that is set. Each new value asks once.
	Retrace clock.Time `json:"retrace,omitempty"`
	// Siblings asks the agent to hold at least this many traced flows to the
	// flow's destination, on fresh ports. A new one is kept even if its trace stops short.
	Siblings uint8 `json:"s,omitempty"`
}
