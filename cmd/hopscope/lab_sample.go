package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"hopscope/internal/lab/trip"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

type labSampleCommand struct {
	Output     string          `arg:"" name:"file" type:"path" help:"Write the samples here, and any profiles beside it."`
	Server     []string        `placeholder:"HOST:PORT" help:"Nodes to sample. Each tells of its machine too."`
	SecretFile string          `placeholder:"FILE" help:"The cluster's secret, or an admin's credential."`
	Machine    string          `placeholder:"NAME" help:"Sample this machine, under this name: one that runs agents, say."`
	Start      time.Time       `placeholder:"RFC3339" help:"The run's second 0. Default: now."`
	Until      time.Duration   `placeholder:"TIME" help:"Stop this long after the start. Default: when interrupted."`
	ProfileAt  []time.Duration `placeholder:"TIME" help:"Save each node's CPU profile of 25 s, and then its heap's, this long after the start."`
}

func (c *labSampleCommand) Validate() error {
	if len(c.Server) == 0 && c.Machine == "" {
		return errors.New("give --server, --machine or both")
	}
	return nil
}

func (c *labSampleCommand) Run(ctx context.Context) error {
	credential, err := auth.Load(c.SecretFile)
	if err != nil {
		return err
	}
	if c.Start.IsZero() {
		c.Start = time.Now()
	}
	if c.Until > 0 {
		var stop func()
		ctx, stop = context.WithDeadline(ctx, c.Start.Add(c.Until))
		defer stop()
	}
	file, err := os.Create(c.Output)
	if err != nil {
		return err
	}
	sampler := trip.Sampler{
		Nodes: c.Server, Credential: credential, Machine: c.Machine,
		Start: clock.From(c.Start), ProfileAt: c.ProfileAt, ProfileDir: filepath.Dir(c.Output),
	}
	return errors.Join(sampler.Run(ctx, file), file.Close())
}
