package main

import (
	"context"
	"fmt"
	"os"
	"runtime"

	"hopscope/internal/base/progress"
	"hopscope/internal/engine"
	"hopscope/internal/model/listfile"
	"hopscope/internal/offline/analyze"
)

type analyzeCommand struct {
	JSON      bool     `help:"Print the verdict history as JSON Lines."`
	ASNFile   string   `name:"asn-file" placeholder:"FILE" help:"A prefix, its AS number and an optional name on each line."`
	AliasFile string   `placeholder:"FILE" help:"The addresses of one router on each line."`
	Targets   string   `placeholder:"FILE" help:"The watched prefixes, by which verdicts name destinations."`
	Files     []string `arg:"" name:"file" help:"Recorded evidence, or output of RIPE Atlas, scamper or mtr --json. It may be gzipped. - is standard input."`
}

func (c *analyzeCommand) Run(ctx context.Context) error {
	e, err := c.engine()
	if err != nil {
		return err
	}
	result, err := analyze.Run(ctx, c.Files, e, progress.New(os.Stderr))
	if err != nil {
		return err
	}
	// With --json, standard output holds nothing but the history.
	notes := os.Stdout
	if c.JSON {
		notes = os.Stderr
	}
	for i := range result.Files {
		fmt.Fprintln(notes, &result.Files[i])
	}
	if c.JSON {
		return result.History.Write(os.Stdout)
	}
	return printText(result.Text())
}

func (c *analyzeCommand) engine() (*engine.Engine, error) {
	networks, err := listfile.Load(c.ASNFile, listfile.Networks)
	if err != nil {
		return nil, err
	}
	aliases, err := listfile.Load(c.AliasFile, listfile.Aliases)
	if err != nil {
		return nil, err
	}
	targets, err := listfile.Load(c.Targets, listfile.Targets)
	if err != nil {
		return nil, err
	}
	e := engine.New(engine.Config{Shards: min(runtime.GOMAXPROCS(0), 8)})
	e.KeepRecorded()
	e.SetNetworks(networks)
	e.SetAliases(aliases)
	e.SetTargets(targets)
	return e, nil
}
