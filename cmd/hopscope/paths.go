package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type pathsCommand struct {
	clusterFlags
	JSON bool `help:"Print the flows, hops and links as JSON."`
	// It is not --site, which a host's config file may set for its agent.
	From   string `placeholder:"SITE" help:"Show only the paths from this site."`
	Limit  int    `default:"20" help:"Show this many flows. Those that take a new branch come first."`
	Offset int    `help:"Skip this many flows."`
	What   string `arg:"" help:"A prefix, address, link, site or AS, or pasted text that has one."`
}

func (c *pathsCommand) Run(ctx context.Context) error {
	return readFailure(c.lookUp(ctx), c.JSON)
}

// lookUp prints the results of the first reading that has any.
func (c *pathsCommand) lookUp(ctx context.Context) error {
	q, err := c.query(ctx)
	if err != nil {
		return err
	}
	var paths api.Paths
	var shown api.Query
	for _, r := range api.Readings(q) {
		if r.Links {
			// --json always gives flows.
			if c.JSON || c.From != "" {
				continue
			}
			if found, err := c.showLinks(ctx, r.Query); found || err != nil {
				return err
			}
			continue
		}
		r.Site = cmp.Or(c.From, r.Site)
		paths = api.Paths{}
		if err := c.get(ctx, api.PathPaths+"?"+r.Encode(), &paths); err != nil {
			return err
		}
		if shown = r.Query; paths.Total+len(paths.Incidents) > 0 {
			break
		}
	}
	if shown.Reverses(q) {
		paths.Health = paths.Health.OtherWay()
	}
	switch {
	case c.JSON:
		return printJSON(paths)
	case paths.Total+len(paths.Incidents) == 0:
		return fmt.Errorf("no traced flow matches %s; hopscope targets show lists what is watched, and the Coverage page what never answers", report.Asked(q))
	}
	return printText(report.Reversed(q, shown) + report.Paths(shown, &paths) + more(paths.Page))
}

func (c *pathsCommand) query(ctx context.Context) (api.Query, error) {
	q := api.GuessQuery(c.What)
	if _, err := api.ParsePrefix(c.What); err != nil {
		// A site's name may look like a number.
		var agents []api.Agent
		if err := c.get(ctx, api.PathAgents, &agents); err != nil {
			return q, err
		}
		if site := api.SiteNamed(agents, strings.TrimSpace(c.What)); site != "" {
			q = api.Query{Site: site}
		} else if q.Site != "" {
			if err := c.requireImported(ctx, q); err != nil {
				return q, err
			}
		}
	}
	if q.ASN != 0 && (c.JSON || c.From != "") {
		return q, errors.New("an AS is shown as a table of links, which takes neither --json nor --from")
	}
	q.Offset, q.Limit = c.Offset, c.Limit
	return q, nil
}

// requireImported fails unless a site with no agents has paths from a file. A refused read does not show that it has none.
func (c *pathsCommand) requireImported(ctx context.Context, q api.Query) error {
	var paths api.Paths
	if err := c.get(ctx, api.PathPaths+"?"+q.Encode(), &paths); err != nil || paths.Total > 0 {
		return err
	}
	return fmt.Errorf("%q is no prefix, address, link or AS number, and no site has that name; for an incident, use hopscope explain", c.What)
}

func (c *pathsCommand) showLinks(ctx context.Context, q api.Query) (found bool, err error) {
	var links api.LinkPage
	if err := c.get(ctx, api.PathLinks+"?"+q.Encode(), &links); err != nil || links.Total+len(links.Incidents) == 0 {
		return false, err
	}
	return true, printText(report.Links(q, &links) + more(links.Page))
}

func more(page api.Page) string {
	if page.Next == 0 {
		return ""
	}
	return fmt.Sprintf("\nFor more, add --offset %d.\n", page.Next)
}
