// Package planner decides what each agent probes: which targets, at what steady
// rates, within which reply leases, and what extra for open investigations.
package planner

import (
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// Request is the probing that one investigation wants now. The solver repeats
// it at every cut, and the planner grants what budgets and leases allow.
type Request struct {
	// Priority is the strength of the suspicion. Stronger requests are served
	// first, so a storm of weak ones cannot starve a real fault.
	Priority float64
	Probes   []Probe
	// Pinned is set on the request of the pins, which comes first and has a share of its own.
	Pinned bool
	Pins   []Pin
}

// Probe is extra work on one flow. Its fields mean what plan.Order's do.
type Probe struct {
	Flow     topo.FlowID
	Rate     float32
	TTL      uint8
	Retrace  clock.Time
	Siblings uint8
}
