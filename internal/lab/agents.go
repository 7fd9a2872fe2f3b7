package lab

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/direct"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// drain is how long agents that are told to stop go on sending their spools.
const drain = 30 * time.Second

// Agents is a share of a scenario's agents, probing on the wall clock.
type Agents struct {
	Scenario *scenario.Scenario
	Share    fleet.Share
	// Routers are the router processes. With none, Share must be the whole, and this process walks the packets.
	Routers []netip.AddrPort
	// RoundTrips to the nodes are dealt to the sites in turn.
	RoundTrips []time.Duration
	Cluster    fleet.Cluster
	// Start is the scenario's second 0.
	Start clock.Time
	// Tap, if set, sees each batch before it is spooled. It is called concurrently.
	Tap func(*evidence.Batch) error
}

// FleetStats is what some agents have done.
type FleetStats struct {
	Sent         uint64 `json:"probes_sent"`
	Acknowledged uint64 `json:"results_acknowledged"`
	// Undelivered batches were rejected, or were still in a spool at the end.
	Undelivered int              `json:"batches_undelivered"`
	Latency     uplink.Histogram `json:"ack_latency"`
	Tunnel      tunnel.Stats     `json:"tunnel"`
	// Probes says what became of those sent.
	Probes agent.Account `json:"probes"`
	// LateInCalm counts those of Tunnel.Late that came before the first event, where no router process is used.
	LateInCalm uint64 `json:"late_in_calm"`
	// Idled is the time, from the first event on and summed over agents, in which they were not run and so sent nothing.
	Idled time.Duration `json:"idled_ns"`
}

// Add adds other's counts to s.
func (s *FleetStats) Add(other FleetStats) {
	s.Sent += other.Sent
	s.Acknowledged += other.Acknowledged
	s.Undelivered += other.Undelivered
	s.LateInCalm += other.LateInCalm
	s.Idled += other.Idled
	s.Latency.Merge(&other.Latency)
	s.Tunnel.Add(other.Tunnel)
	s.Probes.Add(other.Probes)
}

// Run probes until ctx or the scenario ends, and then delivers what is spooled.
func (a Agents) Run(ctx context.Context) (FleetStats, error) {
	all := a.Scenario.Agents()
	from, to := a.Share.Of(len(all))
	indexes := make([]int, to-from)
	for i := range indexes {
		indexes[i] = from + i
	}
	conn, detach, err := a.attach(ctx, indexes)
	if err != nil {
		return FleetStats{}, err
	}
	uplinks, err := a.Cluster.ConnectFrom(a.roundTrips()[from:to])
	if err != nil {
		detach()
		return FleetStats{}, err
	}
	cores := make([]*agent.Core, len(indexes))
	drivers := make([]*agent.Driver, len(indexes))
	for i, index := range indexes {
		cores[i] = agent.NewCore(agentConfig(a.Scenario, all[index], rand.Uint64()), max(a.Start, clock.Now()))
		drivers[i] = agent.NewDriver(cores[i], conn(index), tapped{uplinks.Each[i], a.Tap})
	}
	idled, err := a.drive(ctx, drivers)

	stats := detach()
	stats.Idled = idled
	draining, stop := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer stop()
	if closing := uplinks.Close(draining); !errors.Is(closing, uplink.ErrUndelivered) {
		err = errors.Join(err, closing)
	}
	for _, core := range cores {
		stats.Sent += core.Sent()
		stats.Probes.Add(core.Account())
	}
	total := uplinks.Stats()
	stats.Acknowledged, stats.Undelivered, stats.Latency = total.Results, total.Pending+total.SetAside, total.Latency
	return stats, err
}

// attach connects the agents to the network. detach ends that, and returns its counts.
func (a Agents) attach(ctx context.Context, agents []int) (conn func(agent int) wire.Conn, detach func() FleetStats, err error) {
	if len(a.Routers) > 0 {
		hub, err := tunnel.Dial(ctx, tunnel.HubConfig{Scenario: a.Scenario, Routers: a.Routers, Start: a.Start, Agents: agents})
		return hub.Conn, func() FleetStats { return FleetStats{Tunnel: hub.Close()} }, err
	}
	if a.Share.Parts > 1 {
		return nil, nil, errors.New("a share of the agents needs router processes, to reach the others and share their limits")
	}
	network := emu.New(a.Scenario, a.Start)
	network.Warm()
	all := direct.Attach(network, len(agents), agentsPerLane, clock.Now)
	var lateInCalm atomic.Uint64
	calm := time.AfterFunc(a.Start.Add(firstEvent(a.Scenario)).Sub(clock.Now()), func() { lateInCalm.Store(all.Late()) })
	return func(agent int) wire.Conn { return all.Conn(agent) }, func() FleetStats {
		calm.Stop()
		return FleetStats{Tunnel: all.Stats(), LateInCalm: lateInCalm.Load()}
	}, nil
}

// roundTrips has each agent's distance from the nodes.
func (a Agents) roundTrips() (each []time.Duration) {
	for i, site := range a.Scenario.Sites {
		var roundTrip time.Duration
		if len(a.RoundTrips) > 0 {
			roundTrip = a.RoundTrips[i%len(a.RoundTrips)]
		}
		each = append(each, slices.Repeat([]time.Duration{roundTrip}, len(site.Agents))...)
	}
	return each
}

type tapped struct {
	*uplink.Uplink
	tap func(*evidence.Batch) error
}

func (t tapped) Submit(b *evidence.Batch) error {
	if t.tap != nil {
		if err := t.tap(b); err != nil {
			return err
		}
	}
	return t.Uplink.Submit(b)
}
