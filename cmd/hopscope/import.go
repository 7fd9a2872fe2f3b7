package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"hopscope/internal/base/progress"
	"hopscope/internal/offline/importer"
	"hopscope/internal/serve/report"
)

type importCommand struct {
	clusterFlags
	Patience time.Duration `default:"2m" help:"Give up when the cluster has been down for this long, or has taken nothing for 15 times as long."`
	Files    []string      `arg:"" name:"file" help:"Recorded evidence, or output of RIPE Atlas, scamper or mtr --json. It may be gzipped. - is standard input."`
}

func (c *importCommand) Run(ctx context.Context) error {
	cluster, err := c.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	result, err := importer.Run(ctx, cluster, c.Files, c.Patience, progress.New(os.Stderr))
	if err != nil {
		return err
	}
	for i := range result.Files {
		fmt.Println(&result.Files[i])
	}
	_, err = fmt.Printf("Imported %d results; %d were there already. The cluster has counted %d up to %s.\n",
		result.Added, result.Results-result.Added, result.Status.ResultsCounted, report.Stamp(result.Status.Watermark))
	return err
}
