package planner

import (
	"iter"
	"maps"
	"net/netip"
)

// SecondsToSee is the mean time in which so many probes a second across a link would show a 3% loss.
func SecondsToSee(rate float64) float64 { return pipelineSeconds + probesToSee/rate }

// AgentAddrs yields the addresses of the fleet's agents, in any order.
func (c *Centre) AgentAddrs() iter.Seq[netip.Addr] { return maps.Keys(c.hosts) }
