package lab

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/direct"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
)

// carrier takes the packets of a range of agents across the network.
type carrier struct {
	from, to int
	conn     func(agent int) wire.Conn
	// settle comes between the steps of a lane.
	settle func(ctx context.Context, lane int) error
	// detach ends it all, and returns the counts.
	detach func() FleetStats
}

func (a Agents) attach(ctx context.Context) (carrier, error) {
	switch {
	case len(a.Routers) > 0:
		return a.attachToRouters(ctx)
	case len(a.Keepers) == 0 && max(a.Share.Parts, 1) != max(len(a.Peers), 1):
		return carrier{}, errors.New("a share of the agents needs one peer address for each share, or keepers, or router processes")
	}
	return a.attachDirectly(ctx)
}

func (a Agents) attachToRouters(ctx context.Context) (carrier, error) {
	from, to := a.Share.Of(len(a.Scenario.Agents()))
	agents := make([]int, to-from)
	for i := range agents {
		agents[i] = from + i
	}
	hub, err := tunnel.Dial(ctx, tunnel.HubConfig{Scenario: a.Scenario, Routers: a.Routers, Start: a.Start, Agents: agents})
	return carrier{
		from: from, to: to, conn: hub.Conn,
		settle: func(context.Context, int) error { return nil },
		detach: func() FleetStats { return FleetStats{Tunnel: hub.Close()} },
	}, err
}

func (a Agents) attachDirectly(ctx context.Context) (carrier, error) {
	network := emu.New(a.Scenario, a.Start)
	network.Warm()
	part, bounds := max(a.Share.Part, 1)-1, siteBounds(a.Scenario, max(a.Share.Parts, 1))
	fleet, keeper, err := a.join(ctx, network, part)
	if err != nil {
		return carrier{}, err
	}
	var lateInCalm atomic.Uint64
	calm := time.AfterFunc(a.Start.Add(firstEvent(a.Scenario)).Sub(clock.Now()), func() { lateInCalm.Store(fleet.Late()) })
	return carrier{
		from: bounds[part], to: bounds[part+1],
		settle: func(ctx context.Context, lane int) error {
			select {
			case sc := <-a.Revised:
				fleet.Replace(emu.New(sc, a.Start))
			default:
			}
			return fleet.Settle(ctx, lane)
		},
		conn: func(agent int) wire.Conn { return fleet.Conn(agent) },
		detach: func() FleetStats {
			calm.Stop()
			fleet.Close()
			stats := FleetStats{Tunnel: fleet.Stats(), LateInCalm: lateInCalm.Load(), PeerBytes: fleet.SentBytes()}
			if keeper != nil {
				stats.PeerBytes += keeper.Close().SentBytes
			}
			return stats
		},
	}, nil
}

// join returns a keeper too if the part is its own.
func (a Agents) join(ctx context.Context, network *emu.Network, part int) (fleet *direct.Fleet, keeper *direct.Keeper, err error) {
	keepers := slices.Concat(a.Keepers, a.Peers)
	if len(a.Keepers) == 0 && len(a.Peers) < 2 {
		return direct.Attach(network, len(a.Scenario.Agents()), agentsPerLane, clock.Now), nil, nil
	}
	mesh, err := meshOf(a.Scenario, keepers, max(a.Share.Parts, 1), a.Start)
	if err == nil && len(a.Peers) > 0 {
		keeper, err = keep(ctx, network, mesh, part)
	}
	if err != nil {
		return nil, nil, err
	}
	fleet, err = direct.Join(ctx, network, mesh, part, keeper, agentsPerLane, clock.Now)
	return fleet, keeper, err
}

// siteBounds divides the agents into parts that are as equal as whole sites allow.
func siteBounds(sc *scenario.Scenario, parts int) []int {
	bounds, all, before := make([]int, parts+1), len(sc.Agents()), 0
	for i := range sc.Sites {
		after := before + len(sc.Sites[i].Agents)
		for part := (before+after)*parts/max(2*all, 1) + 1; part <= parts; part++ {
			bounds[part] = after
		}
		before = after
	}
	return bounds
}
