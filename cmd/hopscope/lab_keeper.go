package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

type labKeeperCommand struct {
	Scenario string    `arg:"" help:"Scenario file, JSON or YAML."`
	Listen   string    `required:"" placeholder:"HOST:PORT" help:"This keeper's TCP address."`
	Keepers  []string  `required:"" placeholder:"HOST:PORT" help:"Every keeper, this one included, in the same order for all."`
	Parts    int       `required:"" placeholder:"N" help:"The number of shares of the agents."`
	Start    time.Time `required:"" placeholder:"RFC3339" help:"The scenario's second 0, the same for every process."`
}

// Run prints, as JSON, which of its parts were late or lost.
func (c *labKeeperCommand) Run(ctx context.Context) error {
	index := slices.Index(c.Keepers, c.Listen)
	if index < 0 {
		return fmt.Errorf("--keepers must include --listen %s", c.Listen)
	}
	if c.Parts < 1 {
		return errors.New("--parts must be at least 1")
	}
	sc, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	stats, err := lab.Keeper{Scenario: sc, Keepers: c.Keepers, Index: index, Parts: c.Parts, Start: clock.From(c.Start)}.Run(ctx)
	if err != nil {
		return err
	}
	return printJSON(stats)
}
