package lab

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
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
	// Routers are the router processes. With none, this process walks its agents' packets.
	Routers []netip.AddrPort
	// Peers has the address of each share's process, where each is its own keeper.
	Peers []string
	// Keepers has the address of each Keeper. Only one of Routers, Peers and Keepers may be set.
	Keepers []string
	// RoundTrips to the nodes are dealt to the sites in turn.
	RoundTrips []time.Duration
	Cluster    fleet.Cluster
	// Start is the scenario's second 0.
	Start clock.Time
	// Revised, if set, gives the scenario anew when its events have changed. It goes with no Routers, Keepers or other shares.
	Revised <-chan *scenario.Scenario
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
	// PeerBytes were sent to Agents.Peers or Keepers.
	PeerBytes uint64 `json:"peer_bytes"`
	// Idled is the time, from the first event on and summed over agents, in which they were not run and so sent nothing.
	Idled time.Duration `json:"idled_ns"`
}

// Add adds other's counts to s.
func (s *FleetStats) Add(other FleetStats) {
	s.Sent += other.Sent
	s.Acknowledged += other.Acknowledged
	s.Undelivered += other.Undelivered
	s.LateInCalm += other.LateInCalm
	s.PeerBytes += other.PeerBytes
	s.Idled += other.Idled
	s.Latency.Merge(&other.Latency)
	s.Tunnel.Add(other.Tunnel)
	s.Probes.Add(other.Probes)
}

// Run probes until ctx or the scenario ends, and then delivers what is spooled.
func (a Agents) Run(ctx context.Context) (FleetStats, error) {
	all := a.Scenario.Agents()
	network, err := a.attach(ctx)
	if err != nil {
		return FleetStats{}, err
	}
	from, to := network.from, network.to
	var roundTrips []time.Duration
	for i, roundTrip := range a.roundTrips()[from:to] {
		roundTrips = append(roundTrips, slices.Repeat([]time.Duration{roundTrip}, 1+len(siteOf(a.Scenario, all[from+i]).Egresses))...)
	}
	uplinks, err := a.Cluster.ConnectFrom(roundTrips)
	if err != nil {
		network.detach()
		return FleetStats{}, err
	}
	var cores []*agent.Core
	drivers := make([]*agent.Driver, to-from)
	for i := range drivers {
		index := from + i
		egresses := siteOf(a.Scenario, all[index]).Egresses
		for j, config := range agentConfig(a.Scenario, all[index], rand.Uint64()).Vantages(egresses, agent.DefaultEgressShare) {
			core, up := agent.NewCore(config, max(a.Start, clock.Now())), tapped{uplinks.Each[len(cores)], a.Tap}
			if cores = append(cores, core); j == 0 {
				drivers[i] = agent.NewDriver(core, network.conn(index), up)
			} else {
				drivers[i].AddEgress(core, up)
			}
		}
	}
	idled, err := a.drive(ctx, drivers, network.settle)

	stats := network.detach()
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
