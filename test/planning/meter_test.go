//go:build long

// Package planning checks the planner with real agents, in virtual time, by
// counting their packets and following their flows through the true network.
package planning

import (
	"cmp"
	"flag"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/agent/packet"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/planner"
)

var (
	size    = flag.String("size", "", "size of the generated network, if not the test's own")
	family  = flag.String("family", "internet", "family of the generated network")
	seed    = flag.Uint64("seed", 1, "seed of the generated network")
	thinned = flag.Bool("thinned", false, "keep only one agent at each site")
	seconds = flag.Float64("seconds", 130, "length of the cold start")
)

// generate returns the network that the flags ask for.
func generate(t *testing.T, usualSize string) *scenario.Scenario {
	network, err := gen.Classic.New(*family, cmp.Or(*size, usualSize), *seed)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(network.Name)
	return network.Scenario
}

// mappingTTL is above any TTL that a trace uses.
const mappingTTL = 48

func secondOf(at clock.Time) int { return int(at.Sub(lab.VirtualStart).Seconds()) }

// wire counts packets by the second, as they leave the agents.
type wire struct {
	byAgent [][]int32
	// byTTL counts the whole fleet's, with end-to-end probes last.
	byTTL [][mappingTTL + 1]atomic.Int32
	// byTarget counts the packets that can get as far as each of the heaviest targets.
	byTarget map[netip.Addr][]atomic.Int32
	// reach is the least TTL that gets to one.
	reach uint8
}

func newWire(sc *scenario.Scenario, reach uint8) *wire {
	n := int(sc.DurationS) + 1
	w := &wire{byTTL: make([][mappingTTL + 1]atomic.Int32, n), byTarget: map[netip.Addr][]atomic.Int32{}, reach: reach}
	for range sc.Agents() {
		w.byAgent = append(w.byAgent, make([]int32, n))
	}
	targets := sc.Targets()
	slices.SortFunc(targets, func(a, b scenario.Target) int { return cmp.Compare(b.Weight, a.Weight) })
	for _, t := range targets[:min(len(targets), 1000)] {
		w.byTarget[t.Addr] = make([]atomic.Int32, n)
	}
	return w
}

func (w *wire) count(sender int, at clock.Time, data []byte) {
	var p packet.Packet
	if p.Parse(data) != nil || p.Flow.SrcPort == agent.DefaultReflectPort && p.TTL >= mappingTTL {
		return // An answer to another agent is no probe.
	}
	second := secondOf(at)
	w.byAgent[sender][second]++
	w.byTTL[second][min(p.TTL, mappingTTL)].Add(1)
	if counts := w.byTarget[p.Flow.Dst]; counts != nil && p.TTL >= w.reach {
		counts[second].Add(1)
	}
}

// shares returns the fractions of the fleet's budget spent on mapping and in all, from a second on.
func (w *wire) shares(sc *scenario.Scenario, from int) (mapping, all float64) {
	last := len(w.byTTL) - 1
	budget := lab.AgentRate(sc) * float64(len(w.byAgent)*(last-from))
	for second := from; second < last; second++ {
		for ttl := range w.byTTL[second] {
			share := float64(w.byTTL[second][ttl].Load()) / budget
			if all += share; ttl < mappingTTL {
				mapping += share
			}
		}
	}
	return mapping, all
}

func (w *wire) checkCaps(t *testing.T, sc *scenario.Scenario) {
	var sender, target int32
	for _, counts := range w.byAgent {
		var window int32
		for second, n := range counts {
			if window += n; second >= 10 {
				window -= counts[second-10]
			}
			sender = max(sender, window)
		}
	}
	when := 0
	for _, counts := range w.byTarget {
		for second := range counts {
			if n := counts[second].Load(); n > target {
				target, when = n, second
			}
		}
	}
	t.Logf("most sent by an agent in 10 s: %d; most sent to a target in 1 s: %d, at %d s", sender, target, when)
	if float64(sender) > 10*lab.AgentRate(sc) || target > planner.DestinationCap {
		t.Error(pooled.Broken, "a cap was passed")
	}
}

// census follows the flows that agents report through the true network.
type census struct {
	routes *survey.Map
	flows  map[string][]censusFlow
	// probes counts end-to-end probes of traced flows by link, since it was last cleared.
	probes []float64
	// mapped links have been shown by a trace, as far as their routers answer.
	mapped []bool
}

type censusFlow struct {
	path   []survey.Link
	traced bool
}

func newCensus(routes *survey.Map) *census {
	n := 2 * len(routes.Scenario.Links)
	return &census{routes: routes, flows: map[string][]censusFlow{}, probes: make([]float64, n), mapped: make([]bool, n)}
}

func (c *census) tap(b *evidence.Batch) {
	flows := c.flows[b.ID.Agent]
	for _, def := range b.Flows {
		flows = append(flows, make([]censusFlow, max(int(def.Ref)+1-len(flows), 0))...)
		flows[def.Ref].path = c.routes.Follow(def.Flow, 0).Forward
	}
	c.flows[b.ID.Agent] = flows
	for _, trace := range b.Traces {
		f := &flows[trace.Flow]
		f.traced = true
		for _, l := range f.path {
			if !c.mapped[l] {
				near, far := c.routes.Ends(l)
				c.mapped[l] = c.shows(trace, near) && c.shows(trace, far)
			}
		}
	}
	for _, p := range b.Probes {
		if f := &flows[p.Flow]; f.traced && p.TTL == 0 {
			for _, l := range f.path {
				c.probes[l] += float64(p.Sent)
			}
		}
	}
}

// shows reports whether a trace has as much of a router as any trace can.
func (c *census) shows(trace evidence.Trace, router int) bool {
	if r := &c.routes.Scenario.Routers[router]; r.Silent || r.Tunnel {
		return true
	}
	return slices.ContainsFunc(trace.Hops, func(h evidence.Hop) bool {
		owner, ok := c.routes.Owner(h.Addr)
		return ok && owner == router || h.Flags&evidence.PerPacket != 0
	})
}
