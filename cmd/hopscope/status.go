package main

import (
	"context"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type statusCommand struct {
	clusterFlags
	JSON   bool `help:"Print JSON."`
	Agents bool `help:"List the agents instead."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	if c.Agents {
		return show(ctx, c, report.Agents, api.PathAgents)
	}
	return show(ctx, c, report.Status, api.PathStatus, api.PathVantages)
}

// show prints the answer from a path, with the fields of those of the extras that are not refused.
func show[T any](ctx context.Context, c *statusCommand, text func(T) string, path string, extras ...string) error {
	var value T
	if err := c.get(ctx, path, &value); err != nil {
		return readFailure(err, c.JSON)
	}
	for _, extra := range extras {
		_ = c.get(ctx, extra, &value)
	}
	if c.JSON {
		return printJSON(value)
	}
	return printText(text(value))
}
