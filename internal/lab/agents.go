package lab

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/base/wait"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// drain is how long agents that are told to stop go on sending their spools.
const drain = 30 * time.Second

// probesPerLane a second take about half a core. With more lanes than that, a
// busy machine gives the agents the cores that the routers and nodes need.
const probesPerLane = 100_000

// Agents is a share of a scenario's agents, probing router processes on the wall clock.
type Agents struct {
	Scenario *scenario.Scenario
	Share    fleet.Share
	Routers  []netip.AddrPort
	Cluster  fleet.Cluster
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
}

// Add adds other's counts to s.
func (s *FleetStats) Add(other FleetStats) {
	s.Sent += other.Sent
	s.Acknowledged += other.Acknowledged
	s.Undelivered += other.Undelivered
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
	hub, err := tunnel.Dial(ctx, tunnel.HubConfig{Scenario: a.Scenario, Routers: a.Routers, Start: a.Start, Agents: indexes})
	if err != nil {
		return FleetStats{}, err
	}
	uplinks, err := a.Cluster.Connect(len(indexes))
	if err != nil {
		hub.Close()
		return FleetStats{}, err
	}
	cores := make([]*agent.Core, len(indexes))
	drivers := make([]*agent.Driver, len(indexes))
	for i, index := range indexes {
		cores[i] = agent.NewCore(agentConfig(a.Scenario, all[index], rand.Uint64()), max(a.Start, clock.Now()))
		drivers[i] = agent.NewDriver(cores[i], hub.Conn(index), tapped{uplinks.Each[i], a.Tap})
	}
	err = a.drive(ctx, drivers)

	stats := FleetStats{Tunnel: hub.Close()}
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

// drive steps the drivers from a few goroutines, which is far cheaper than a timer for each.
func (a Agents) drive(ctx context.Context, drivers []*agent.Driver) error {
	ctx, stop := context.WithTimeout(ctx, a.Start.Add(a.Scenario.Duration()).Sub(clock.Now()))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	lanes := int(min(float64(min(runtime.GOMAXPROCS(0), len(drivers))), 1+float64(len(drivers))*AgentRate(a.Scenario)/probesPerLane))
	for lane := range lanes {
		group.Go(func() error {
			// Lanes take turns, so that their packets do not all queue at once.
			next := a.Start.Add(step * time.Duration(lane) / time.Duration(lanes))
			for wait.Sleep(ctx, next.Sub(clock.Now())) {
				for i := lane; i < len(drivers); i += lanes {
					if err := drivers[i].Step(clock.Now()); err != nil {
						return err
					}
				}
				next = max(next.Add(step), clock.Now())
			}
			return nil
		})
	}
	return group.Wait()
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
