package main

import (
	"context"
	"log/slog"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

type labWatchCommand struct {
	Scenario string `arg:"" help:"Scenario file, JSON or YAML."`
	clusterFlags
	Start time.Time `required:"" placeholder:"RFC3339" help:"The scenario's second 0, as given to lab agents."`
	historyFlag
}

func (c *labWatchCommand) Run(ctx context.Context) error {
	cluster, err := c.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	return c.score(ctx, c.Scenario, func(ctx context.Context, sc *scenario.Scenario) (*lab.Result, error) {
		if err := lab.Publish(ctx, cluster, sc); err != nil {
			return nil, err
		}
		w := lab.Watcher{Scenario: sc, Client: cluster, Start: clock.From(c.Start), Changed: printNews, Log: slog.Default()}
		if err := w.Watch(ctx); err != nil {
			return &w.Result, err
		}
		w.End(ctx)
		return &w.Result, nil
	})
}
