package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/headline"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/trip"
	"hopscope/internal/model/clock"
)

type labHeadlineCommand struct {
	Size string `default:"kestrel" help:"tiny (6 agents), small (48), medium (240), kestrel (3,000), or kestrel-wide (3,000, and 11,000 routers)."`
	quirksFlag
	Seed       *uint64         `help:"Equal seeds give equal networks and faults. Default: a fresh one."`
	Faults     int             `default:"300" help:"Plain faults in all."`
	Gap        float64         `default:"1" help:"Least seconds between their starts."`
	Hold       float64         `default:"90" help:"Seconds that each lasts."`
	Warm       float64         `default:"100" help:"Seconds of calm before the first."`
	Nodes      int             `default:"5" help:"Nodes of the cluster."`
	Workers    int             `placeholder:"N" help:"Nodes to start besides, without a vote."`
	NodeCores  int             `default:"4" help:"Cores that each node is held to. The agents get the rest. With 0, all share."`
	Parts      int             `default:"1" help:"Processes to divide the agents and their network among."`
	Rate       float64         `default:"667" help:"Probes a second from each agent. Kestrel load is the default."`
	RoundTrips []time.Duration `default:"20ms,100ms,200ms" help:"From the sites, in turn, to the nodes."`
	Kill       int             `placeholder:"N" help:"Crash N nodes, the leader first, when the most faults are open."`
	Skew       bool            `help:"Give the n'th site a share of 1/n of the agents."`
	Keep       string          `type:"path" placeholder:"DIR" help:"Save the scenario, the verdict history and the samples here."`
	ProfileAt  []time.Duration `placeholder:"TIME" help:"Also keep each node's CPU and heap profiles from this long after the start."`
}

func (c *labHeadlineCommand) Validate() error {
	switch {
	case c.Faults < 1 || c.Nodes < 1 || c.Parts < 1 || c.Hold <= 0 || c.Rate < 1:
		return errors.New("--faults, --nodes, --parts and --rate must be at least 1, and --hold above 0")
	case c.Gap < 0 || c.Warm < 0 || c.Workers < 0 || c.NodeCores < 0:
		return errors.New("--gap, --warm, --workers and --node-cores must be at least 0")
	case len(c.ProfileAt) > 0 && c.Keep == "":
		return errors.New("--profile-at needs --keep")
	case c.Kill < 0 || 2*c.Kill >= c.Nodes:
		return errors.New("--kill must leave a majority of --nodes")
	}
	return nil
}

func (c *labHeadlineCommand) Run(ctx context.Context) error {
	sc, err := c.stage()
	if err != nil {
		return err
	}
	debug.FreeOSMemory()
	slog.Info("staged", "scenario", sc.Name, "agents", len(sc.Agents()), "takes", sc.Duration())
	var samples bytes.Buffer
	result, err := lab.Live{
		Scenario: sc, Nodes: c.Nodes, Workers: c.Workers, Fleets: c.Parts, NodeCores: c.NodeCores, TLS: true, RoundTrips: c.RoundTrips,
		Kill: c.Kill, KillAfter: headline.Peak(sc), Log: slog.Default(),
		Samples: &samples, ProfileAt: c.ProfileAt, ProfileDir: c.Keep,
	}.Run(ctx)
	if result == nil || len(result.History.Lines) == 0 {
		return err
	}
	// Scoring takes a while, so all else is shown and saved first, even of a run that failed at its end.
	fmt.Println(sc.Name)
	err = errors.Join(err, headline.WriteCosts(os.Stdout, sc, result), c.keep(result, samples.Bytes()))
	err = errors.Join(err, writeTrip(&samples, result.Warm.From))
	judge := score.NewJudge(sc)
	judge.Prepare()
	report := judge.Score(result.History.Lines)
	for _, problem := range report.Problems() {
		fmt.Fprintln(os.Stderr, problem)
	}
	headline.WriteScore(os.Stdout, sc, report)
	return err
}

func (c *labHeadlineCommand) stage() (*scenario.Scenario, error) {
	network, err := c.Quirks.New("internet", c.Size, seedOrFresh(c.Seed))
	if err != nil {
		return nil, err
	}
	if network.ProbesPerAgentPerS = c.Rate; c.Skew {
		headline.Skew(network.Scenario)
	}
	err = gen.Schedule{Faults: c.Faults, GapS: c.Gap, HoldS: c.Hold}.Stage(network, gen.Options{WarmS: c.Warm, Decoys: 1})
	if err != nil || c.Keep == "" {
		return network.Scenario, err
	}
	if err := os.MkdirAll(c.Keep, 0o777); err != nil {
		return nil, err
	}
	return network.Scenario, network.Save(filepath.Join(c.Keep, "scenario.json"))
}

func writeTrip(samples io.Reader, from clock.Time) error {
	var run trip.Run
	if err := run.Read(samples); err != nil {
		return err
	}
	fmt.Println()
	defer fmt.Println()
	_, last := run.Span()
	return run.Write(os.Stdout, from, last)
}

func (c *labHeadlineCommand) keep(result *lab.Result, samples []byte) error {
	if c.Keep == "" {
		return nil
	}
	if err := os.WriteFile(filepath.Join(c.Keep, "samples.jsonl"), samples, 0o666); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(c.Keep, "history.jsonl"))
	if err != nil {
		return err
	}
	return errors.Join(result.History.Write(file), file.Close())
}
