package main

import (
	"context"
	"net/url"
	"os"
	"strconv"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type affectedCommand struct {
	clusterFlags
	JSON   bool   `xor:"format" help:"Print one JSON object with every row."`
	CSV    bool   `xor:"format" help:"Print CSV, with a line for each row's alternative."`
	Site   string `placeholder:"NAME" help:"Only the traffic from this site."`
	Prefix string `placeholder:"PREFIX" help:"Only the prefixes that overlap this one."`
	ID     string `arg:"" help:"A verdict's id, such as v-18."`
}

func (c *affectedCommand) Run(ctx context.Context) error {
	query := url.Values{"limit": {strconv.Itoa(api.MaxPageSize)}}
	for name, value := range map[string]string{"site": c.Site, "prefix": c.Prefix} {
		if value != "" {
			query.Set(name, value)
		}
	}
	var whole api.AffectedPage
	for more := true; more; more = whole.Next != 0 {
		var page api.AffectedPage
		query.Set("offset", strconv.Itoa(whole.Next))
		if err := c.get(ctx, api.PathVerdicts+"/"+url.PathEscape(c.ID)+"/affected?"+query.Encode(), &page); err != nil {
			return readFailure(err, c.JSON)
		}
		if !c.CSV {
			page.Rows = append(whole.Rows, page.Rows...)
		} else if err := report.AffectedCSV(os.Stdout, page.Rows, whole.Next == 0); err != nil {
			return err
		}
		whole = page
	}
	switch {
	case c.CSV:
		return nil
	case c.JSON:
		whole.Rows = append([]affected.Advice{}, whole.Rows...)
		return printJSON(whole)
	}
	return printText(report.Affected(&whole))
}
