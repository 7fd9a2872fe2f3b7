// Package scenario reads, checks and writes the description of an emulated network.
//
// Some defaults are not Go's zero values, so code that builds a scenario
// starts from New, NewRouter, NewLink and NewPrefix.
package scenario

import (
	"net/netip"
	"time"

	"hopscope/internal/model/evidence"
)

// Scenario is a network, the agents and targets in it, and what happens to it.
type Scenario struct {
	Name      string  `json:"name,omitempty"`
	Seed      uint64  `json:"seed"`
	DurationS float64 `json:"duration_s"`
	// ProbesPerAgentPerS is 0 for no limit, like every rate.
	ProbesPerAgentPerS float64  `json:"probes_per_agent_per_s"`
	Routers            []Router `json:"routers,omitempty"`
	Links              []Link   `json:"links,omitempty"`
	Sites              []Site   `json:"sites,omitempty"`
	Prefixes           []Prefix `json:"prefixes,omitempty"`
	Events             []Event  `json:"events,omitempty"`
	// Warnings name the unknown fields that Parse ignored.
	Warnings []string `json:"-"`
}

// Balance is how a router picks among equal-cost links.
type Balance string

// The ways to balance.
const (
	PerFlow        Balance = "flow"
	PerDestination Balance = "destination"
	PerPacket      Balance = "packet"
)

// ReplyFrom is which link's address a router answers from.
type ReplyFrom string

// The links to answer from. Ingress is the default.
const (
	Ingress ReplyFrom = "ingress"
	Egress  ReplyFrom = "egress"
)

// Router forwards packets, and answers those whose TTL runs out.
type Router struct {
	ID        string     `json:"id"`
	ASN       uint32     `json:"asn,omitempty"`
	Silent    bool       `json:"silent,omitempty"`
	ICMPRate  float64    `json:"icmp_rate,omitempty"`
	ICMPBurst float64    `json:"icmp_burst"`
	Balance   Balance    `json:"balance"`
	Transit   bool       `json:"transit"`
	ReplyAddr netip.Addr `json:"reply_addr,omitzero"`

	// ReplyAddr6 is ReplyAddr's IPv6 twin on a dual-stack router.
	ReplyAddr6 netip.Addr `json:"reply_addr6,omitzero"`
	// AskerRate and AskerBurst add a token bucket for each asking address.
	AskerRate  float64 `json:"asker_rate,omitempty"`
	AskerBurst float64 `json:"asker_burst,omitempty"`
	// Tunnel routers leave the TTL alone, so no trace shows them.
	Tunnel bool `json:"tunnel,omitempty"`
	// ForwardZeroTTL routers pass on a packet whose TTL they should have ended.
	ForwardZeroTTL bool `json:"forward_zero_ttl,omitempty"`
	// Timestamps routers fill in IPv4's timestamp option for their own addresses, as Linux does.
	Timestamps bool `json:"timestamps,omitempty"`
	// ShortQuotes routers quote only eight bytes past the IPv4 header (RFC 792), except in a tunnel.
	ShortQuotes bool `json:"short_quotes,omitempty"`
	// LabelSwitched routers send their errors on to the end of their MPLS tunnel:
	// the next router on the probe's path that is not one of them.
	LabelSwitched bool `json:"label_switched,omitempty"`
	// ReplyFrom counts only without a ReplyAddr.
	ReplyFrom ReplyFrom `json:"reply_from,omitempty"`
	// HashSeed is 0 for a router that hashes like no other.
	HashSeed uint64 `json:"hash_seed,omitempty"`
	// SymmetricHash routers hash a flow and its mirror image alike.
	SymmetricHash bool `json:"symmetric_hash,omitempty"`
	// EchoByAddress routers hash ICMP on its two addresses only.
	EchoByAddress bool `json:"echo_by_address,omitempty"`
	Quirks
}

// Quirks make a router or target answer late or twice.
type Quirks struct {
	// DuplicateReplies is the share of replies that are sent twice.
	DuplicateReplies float64 `json:"duplicate_replies,omitempty"`
	// LateReplies is the share of replies that are held for LateMs.
	LateReplies float64 `json:"late_replies,omitempty"`
	LateMs      float64 `json:"late_ms,omitempty"`
}

// Link joins two routers. Its delay and loss apply in each direction.
type Link struct {
	ID       string     `json:"id"`
	A        string     `json:"a"`
	B        string     `json:"b"`
	AAddr    netip.Addr `json:"a_addr"`
	BAddr    netip.Addr `json:"b_addr"`
	CostAB   float64    `json:"cost_ab"`
	CostBA   float64    `json:"cost_ba"`
	DelayMs  float64    `json:"delay_ms"`
	JitterMs float64    `json:"jitter_ms,omitempty"`
	Loss     float64    `json:"loss,omitempty"`

	// AAddr6 and BAddr6 make the link dual-stack.
	AAddr6 netip.Addr `json:"a_addr6,omitzero"`
	BAddr6 netip.Addr `json:"b_addr6,omitzero"`
	// PolicePPS limits the probes a second in each direction. Replies pass freely.
	PolicePPS float64 `json:"police_pps,omitempty"`
	// ChecksSource drops every packet that bears another site's address than its sender's.
	ChecksSource bool `json:"checks_source,omitempty"`
}

// Site is a group of agents behind one router.
type Site struct {
	ID      string       `json:"id"`
	Router  string       `json:"router"`
	Gateway netip.Addr   `json:"gateway"`
	Agents  []netip.Addr `json:"agents"`

	// Gateway6 and Agents6 make the site dual-stack. Agents6[i] is a second
	// address of the agent at Agents[i].
	Gateway6 netip.Addr   `json:"gateway6,omitzero"`
	Agents6  []netip.Addr `json:"agents6,omitempty"`
	// NAT is the address that the site's packets carry beyond its router.
	NAT netip.Addr `json:"nat,omitzero"`
	// ResetPorts are the TCP ports for which the site's firewall sends a reset in the target's name.
	ResetPorts []uint16 `json:"reset_ports,omitempty"`
	// AlsoProbe is its agents' --also-probe.
	AlsoProbe []evidence.Kind `json:"also_probe,omitempty"`
	// BorrowSources gives its agents --borrow-sources, for every agent's address.
	BorrowSources bool `json:"borrow_sources,omitempty"`
	// Egresses are links of its router. Its agents get an --egress for each, named by the link's id.
	Egresses []string `json:"egresses,omitempty"`
}

// Prefix is a destination network with one host that may answer.
type Prefix struct {
	Prefix    netip.Prefix `json:"prefix"`
	Router    string       `json:"router"`
	Target    netip.Addr   `json:"target"`
	Responds  bool         `json:"responds"`
	ReplyRate float64      `json:"reply_rate,omitempty"`
	// Loss is per round trip.
	Loss   float64 `json:"loss,omitempty"`
	Weight float64 `json:"weight"`
	// AskerRate limits the ICMP errors that each asking address gets, as on a Linux host.
	AskerRate float64 `json:"asker_rate,omitempty"`
	Answers   Answers `json:"answers,omitempty"`
	Quirks
}

// Kind is what an event does.
type Kind string

// The event kinds.
const (
	LinkLoss   Kind = "link_loss"
	LinkDelay  Kind = "link_delay"
	RouterLoss Kind = "router_loss"
	ICMPLimit  Kind = "icmp_limit"
	ICMPLoad   Kind = "icmp_load"
	ICMPDelay  Kind = "icmp_delay"
	LinkCost   Kind = "link_cost"
	Rehash     Kind = "rehash"
	TargetLoss Kind = "target_loss"
	AgentLoss  Kind = "agent_loss"
)

// Event changes the network for a while. Its kind decides which fields count.
type Event struct {
	AtS float64 `json:"at_s"`
	// UntilS is 0 for an event that never ends.
	UntilS float64 `json:"until_s,omitempty"`
	Kind   Kind    `json:"kind"`

	Link string `json:"link,omitempty"`
	// From is the sending router of the one direction affected, or "" for both.
	From   string       `json:"from,omitempty"`
	Router string       `json:"router,omitempty"`
	Prefix netip.Prefix `json:"prefix,omitzero"`
	Agent  netip.Addr   `json:"agent,omitzero"`

	Loss float64 `json:"loss,omitempty"`
	Match
	// FlowShare is 0 if all flows suffer.
	FlowShare float64 `json:"flow_share,omitempty"`
	BurstMs   float64 `json:"burst_ms,omitempty"`
	AddedMs   float64 `json:"added_ms,omitempty"`
	ICMPRate  float64 `json:"icmp_rate,omitempty"`
	Silent    bool    `json:"silent,omitempty"`
	Rate      float64 `json:"rate,omitempty"`
	// A cost of 0 leaves that direction as it was.
	CostAB float64 `json:"cost_ab,omitempty"`
	CostBA float64 `json:"cost_ba,omitempty"`
}

// DefaultBurst is the depth of a target's or policer's token bucket, and by default a router's.
const DefaultBurst = 50

// DefaultAskerBurst is the depth of Linux's ICMP bucket for each asker.
const DefaultAskerBurst = 6

// New returns an empty scenario with the format's defaults.
func New() *Scenario { return &Scenario{ProbesPerAgentPerS: 667} }

// NewRouter returns a router with the format's defaults.
func NewRouter(id string) Router {
	return Router{ID: id, ICMPBurst: DefaultBurst, Balance: PerFlow, Transit: true}
}

// NewLink returns a link with the format's defaults.
func NewLink(id, a, b string, aAddr, bAddr netip.Addr) Link {
	return Link{ID: id, A: a, B: b, AAddr: aAddr, BAddr: bAddr, CostAB: 1, CostBA: 1, DelayMs: 1}
}

// NewPrefix returns a prefix with the format's defaults.
func NewPrefix(prefix netip.Prefix, router string, target netip.Addr) Prefix {
	return Prefix{Prefix: prefix, Router: router, Target: target, Responds: true, Weight: 1}
}

// Duration is how long the scenario runs.
func (s *Scenario) Duration() time.Duration { return Seconds(s.DurationS) }

// Seconds converts one of the format's "_s" fields.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Millis converts one of the format's "_ms" fields.
func Millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
