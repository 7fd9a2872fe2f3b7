package lab

import (
	"context"
	"net"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/direct"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/clock"
)

// Keeper is a process that keeps shared limits, and passes packets on, for shares of Agents.
type Keeper struct {
	Scenario *scenario.Scenario
	// Keepers is as in Agents. This one is Keepers[Index].
	Keepers []string
	Index   int
	// Parts is the number of shares.
	Parts int
	Start clock.Time
}

// Run serves until ctx or the scenario ends.
func (k Keeper) Run(ctx context.Context) (direct.KeeperStats, error) {
	mesh, err := meshOf(k.Scenario, k.Keepers, k.Parts, k.Start)
	if err != nil {
		return direct.KeeperStats{}, err
	}
	keeper, err := keep(ctx, emu.New(k.Scenario, k.Start), mesh, k.Index)
	if err != nil {
		return direct.KeeperStats{}, err
	}
	wait.Sleep(ctx, k.Start.Add(k.Scenario.Duration()).Sub(clock.Now()))
	return keeper.Close(), nil
}

func meshOf(sc *scenario.Scenario, keepers []string, parts int, start clock.Time) (direct.Mesh, error) {
	fingerprint, err := tunnel.Fingerprint(sc, parts)
	return direct.Mesh{Keepers: keepers, Bounds: siteBounds(sc, parts), Start: start, Fingerprint: fingerprint ^ uint64(start)}, err
}

func keep(ctx context.Context, network *emu.Network, mesh direct.Mesh, index int) (*direct.Keeper, error) {
	listener, err := net.Listen("tcp", mesh.Keepers[index])
	if err != nil {
		return nil, err
	}
	return direct.Keep(ctx, network, mesh, index, listener, clock.Now)
}
