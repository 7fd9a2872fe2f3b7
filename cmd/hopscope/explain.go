package main

import (
	"context"
	"net/url"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type explainCommand struct {
	clusterFlags
	JSON     bool   `help:"Print the verdict and its evidence as JSON."`
	Internal bool   `help:"Add what is not for the provider: your traffic, and your paths through other networks."`
	ID       string `arg:"" help:"A verdict's id, such as v-18."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	var found api.Found
	if err := c.get(ctx, api.PathVerdicts+"/"+url.PathEscape(c.ID), &found); err != nil {
		return readFailure(err, c.JSON)
	}
	if c.JSON {
		return printJSON(found)
	}
	return printText(report.Ticket(&found, report.Audience(c.Internal)))
}
