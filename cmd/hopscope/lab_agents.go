package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"hopscope/internal/base/hugeheap"
	"hopscope/internal/lab"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/offline/recording"
)

// liveHeapPerAgent has room for an uplink, and for garbage.
const liveHeapPerAgent = 9 << 20

type labAgentsCommand struct {
	Scenario string `arg:"" help:"Scenario file, JSON or YAML."`
	clusterFlags
	Routers    []string        `xor:"carrier" placeholder:"HOST:PORT" help:"Every router process, in the order that they were given. Without any, this process carries the packets."`
	Peers      []string        `xor:"carrier" placeholder:"HOST:PORT" help:"The TCP address of each share's process, in order. They share limits and pass packets between their agents."`
	Keepers    []string        `xor:"carrier" placeholder:"HOST:PORT" help:"Every lab keeper, in the order that they were given. Use them in place of --peers for more than about ten shares."`
	RoundTrips []time.Duration `placeholder:"TIME" help:"Put these round trips between the sites, in turn, and the nodes."`
	Start      time.Time       `required:"" placeholder:"RFC3339" help:"The scenario's second 0, the same for every process."`
	Share      fleet.Share     `default:"1/1" placeholder:"I/N" help:"Run the I'th of N equal parts of the agents."`
	Data       string          `required:"" placeholder:"DIR" help:"Where the agents keep their spools."`
	Record     string          `placeholder:"FILE" help:"Save these agents' evidence."`
}

// Run prints the agents' counts as JSON when the scenario ends or it is stopped.
func (c *labAgentsCommand) Run(ctx context.Context) error {
	sc, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	beforeStart, stop := context.WithDeadline(ctx, c.Start)
	defer stop()
	hugeheap.Populate(beforeStart, liveHeapPerAgent*len(sc.Agents())/c.Share.Parts)
	routers, err := resolveRouters(c.Routers)
	if err != nil {
		return err
	}
	credential, err := auth.Load(c.SecretFile)
	if err != nil {
		return err
	}
	agents := lab.Agents{
		Scenario: sc, Share: c.Share, Routers: routers, Peers: c.Peers, Keepers: c.Keepers, RoundTrips: c.RoundTrips, Start: clock.From(c.Start),
		Cluster: fleet.Cluster{Servers: c.Server, Credential: credential, Dir: c.Data},
	}
	if len(routers)+len(c.Keepers) == 0 && c.Share.Parts == 1 {
		agents.Revised = rereadOnHangUp(c.Scenario)
	}
	return recordTo(c.Record, &agents.Tap, func() error {
		stats, err := agents.Run(ctx)
		if err != nil {
			return err
		}
		return printJSON(stats)
	})
}

func rereadOnHangUp(file string) <-chan *scenario.Scenario {
	hangUps, revised := make(chan os.Signal, 1), make(chan *scenario.Scenario)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			if sc, err := scenario.Load(file); err != nil {
				slog.Error("the events stay as they were", "error", err)
			} else {
				revised <- sc
			}
		}
	}()
	return revised
}

// recordTo points tap at the file, if one is named, for as long as run takes.
func recordTo(file string, tap *func(*evidence.Batch) error, run func() error) error {
	if file == "" {
		return run()
	}
	w, err := recording.Create(file)
	if err != nil {
		return err
	}
	*tap = w.Write
	return errors.Join(run(), w.Close())
}
