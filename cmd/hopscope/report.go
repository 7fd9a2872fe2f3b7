package main

import (
	"context"
	"fmt"
	"net/url"
	"os"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type reportCommand struct {
	clusterFlags
	ASN      string `required:"" placeholder:"N" help:"The provider's AS number."`
	From     string `placeholder:"TIME" help:"An RFC 3339 time, a date in UTC, or how long ago, such as 7d. The default is 30 days before --to."`
	To       string `placeholder:"TIME" help:"When the period ends. The default is now."`
	Internal bool   `help:"Add what is not for the provider: your traffic, and your paths through other networks."`
	JSON     bool   `xor:"format" help:"Print JSON."`
	CSV      bool   `xor:"format" help:"Print CSV, with a line for each incident."`
}

func (c *reportCommand) Run(ctx context.Context) error {
	var r api.Report
	if err := c.get(ctx, api.PathReport+"?"+url.Values{"asn": {c.ASN}, "from": {c.From}, "to": {c.To}}.Encode(), &r); err != nil {
		return readFailure(err, c.JSON)
	}
	switch {
	case c.JSON:
		return printJSON(r)
	case c.CSV:
		// An empty table must not pass for a clean month.
		fmt.Fprintf(os.Stderr, "Watched: %s. Harm: %.2f minutes.\n", report.Watched(&r), r.Minutes)
		return report.ProviderCSV(os.Stdout, &r)
	}
	return printText(report.Provider(&r, report.Audience(c.Internal)))
}
