// Package branches presents the result of a survey, as data and as a picture.
package branches

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// Map is every branch that a survey found.
type Map struct {
	Links      []verdict.Link `json:"links"`
	ProbesSent uint64         `json:"probes_sent"`
	// Doubted holds the other pairs of addresses that flows met in a row. They seem to be links that are listed, under other addresses.
	Doubted []verdict.Link `json:"doubted_links,omitempty"`
	// Complete is false if the survey was cut short.
	Complete bool     `json:"complete"`
	Targets  []Target `json:"targets"`
	Hops     []*Hop   `json:"hops"`
	// Notes say what stood in the way, in sentences.
	Notes []string `json:"notes,omitempty"`
}

// Status is what became of a target.
type Status string

// The statuses.
const (
	Reached   Status = "reached"
	Silent    Status = "no_answer"
	NoRoute   Status = "no_route"
	NotSent   Status = "not_sent"
	Forbidden Status = "forbidden"
)

// Target is one address that was asked for.
type Target struct {
	Addr   netip.Addr `json:"addr"`
	Status Status     `json:"status"`
}

// Balance is how a router chooses among next hops that lead to the same place.
type Balance string

// The kinds of balancing.
const (
	PerFlow        Balance = "flow"
	PerDestination Balance = "destination"
	PerPacket      Balance = "packet"
)

// Hop is an address at one TTL.
type Hop struct {
	TTL     int        `json:"ttl"`
	Addr    netip.Addr `json:"addr"`
	RTTMs   float64    `json:"rtt_ms"`
	Balance Balance    `json:"balance,omitempty"`
	// Unsteady hops lie inside a per-packet diamond, and so end no link.
	Unsteady   bool `json:"unsteady,omitempty"`
	Tunnel     bool `json:"mpls,omitempty"`
	Translated bool `json:"nat,omitempty"`
	Target     bool `json:"target,omitempty"`

	// Router is the same address for the hops that are surely one router, and LikelyRouter for those that may be.
	Router       netip.Addr `json:"router,omitzero"`
	LikelyRouter netip.Addr `json:"likely_router,omitzero"`

	next []*Hop
}

func compareHops(a, b *Hop) int { return cmp.Or(cmp.Compare(a.TTL, b.TTL), a.Addr.Compare(b.Addr)) }

// New reads a graph, and the tests of its aliases.
func New(g *graph.Graph, tests []evidence.AliasTest) *Map {
	m := &Map{Targets: []Target{}, Hops: []*Hop{}}
	hops := map[*graph.Node]*Hop{}
	for _, n := range g.Nodes {
		if n.Flags&evidence.ZeroTTL != 0 {
			continue
		}
		hops[n] = &Hop{
			TTL: int(n.TTL), Addr: n.Host.Addr, RTTMs: float64(n.RTT.Microseconds()) / 1000, Balance: balance(n), Unsteady: n.Erratic(),
			Tunnel: n.Flags&evidence.Tunnel != 0, Translated: n.Flags&evidence.Translated != 0, Target: n.End,
		}
		m.Hops = append(m.Hops, hops[n])
	}
	for _, n := range g.Nodes {
		for e := range n.Out {
			if shown(e) && e.Far.Host != n.Host {
				hops[n].next = append(hops[n].next, hops[e.Far])
			}
		}
	}
	slices.SortFunc(m.Hops, compareHops)
	seen := m.links()
	m.joinRouters(resolve(g, tests).Routers)
	m.Links = m.links()
	m.Doubted = slices.DeleteFunc(seen, func(l verdict.Link) bool {
		_, drawn := slices.BinarySearchFunc(m.Links, l, compareLinks)
		return drawn
	})
	return m
}

func compareLinks(a, b verdict.Link) int {
	return cmp.Or(a.Near.Compare(b.Near), a.Far.Compare(b.Far), cmp.Compare(a.HiddenHops, b.HiddenHops))
}

func (m *Map) links() []verdict.Link {
	links := []verdict.Link{}
	for _, near := range m.Hops {
		for _, far := range near.next {
			links = append(links, verdict.Link{Near: near.Addr, Far: far.Addr, HiddenHops: far.TTL - near.TTL - 1})
		}
	}
	slices.SortFunc(links, compareLinks)
	return slices.Compact(links)
}

// shown reports whether e is a link of the map. One that skips a hop known to
// answer is, if its near end has no better: a silent router may lie beside that hop.
func shown(e *graph.Edge) bool {
	return e.Holds() || e.Near.Solid() && e.Far.Solid() && e.Persistent()
}

// balance tells a per-destination balancer from plain routing by whether the
// branches meet again.
func balance(n *graph.Node) Balance {
	if n.Sprays {
		return PerPacket
	}
	var fans []*graph.Fan
	var branches []*graph.Edge
	for e := range n.Out {
		if !e.Holds() {
			continue
		}
		if slices.Contains(fans, e.Fan) {
			return PerFlow
		}
		fans, branches = append(fans, e.Fan), append(branches, e)
	}
	if len(branches) < 2 {
		return ""
	}
	reachedBy := map[*graph.Node]*graph.Fan{}
	for _, e := range branches {
		if meets(e.Far, e.Fan, reachedBy) {
			return PerDestination
		}
	}
	return ""
}

// meets marks all that follows n as reached by fan, and reports whether another
// fan had got to any of it.
func meets(n *graph.Node, fan *graph.Fan, reachedBy map[*graph.Node]*graph.Fan) bool {
	if by := reachedBy[n]; by != nil {
		return by != fan
	}
	reachedBy[n] = fan
	for e := range n.Out {
		if meets(e.Far, fan, reachedBy) {
			return true
		}
	}
	return false
}
