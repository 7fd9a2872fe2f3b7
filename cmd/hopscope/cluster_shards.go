package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"hopscope/internal/model/api"
)

type clusterShardsCommand struct {
	clusterFlags
	JSON bool `help:"Print JSON."`
}

func (c *clusterShardsCommand) Run(ctx context.Context) error {
	var status api.Status
	if err := c.get(ctx, api.PathStatus, &status); err != nil {
		return readFailure(err, c.JSON)
	}
	if c.JSON {
		return printJSON(status.Shards)
	}
	table := newTable()
	fmt.Fprintln(table, "SHARD\tWATERMARK\tCORES\tDIFFERED\tNODES")
	for _, s := range status.Shards {
		nodes, watermark := slices.Clone(s.Nodes), "none"
		for i, node := range s.Nodes {
			if slices.Contains(s.Leaving, node) {
				nodes[i] += " (leaving)"
			} else if slices.Contains(s.Loading, node) {
				nodes[i] += " (loading)"
			}
		}
		if s.Watermark != 0 {
			watermark = s.Watermark.Std().UTC().Format(time.TimeOnly + ".000")
		}
		fmt.Fprintf(table, "%s\t%s\t%.3f\t%d\t%s\n", s.ID, watermark, s.Cores, s.Differed, strings.Join(nodes, ", "))
	}
	return table.Flush()
}

type clusterMoveCommand struct {
	clusterFlags
	From  string `placeholder:"HOST:PORT" help:"The node to give up its copy. The default is the first that is listed."`
	Shard string `arg:"" help:"The shard, as cluster shards lists it."`
	To    string `arg:"" help:"The member to take it. Balancing leaves it there for 10 minutes."`
}

func (c *clusterMoveCommand) Run(ctx context.Context) error {
	body, err := json.Marshal(api.Move{From: c.From, To: c.To})
	if err != nil {
		return err
	}
	return c.command(ctx, http.MethodPost, api.PathShards+"/"+url.PathEscape(c.Shard), body, nil)
}
