package main

import (
	"fmt"
	"os"
	"time"

	"hopscope/internal/lab/trip"
	"hopscope/internal/model/clock"
)

type labTripCommand struct {
	Files []string      `arg:"" name:"file" help:"Files written by lab sample."`
	Start time.Time     `placeholder:"RFC3339" help:"The run's second 0. Default: the first sample."`
	From  time.Duration `placeholder:"TIME" help:"Leave out what came sooner after the start."`
	Until time.Duration `placeholder:"TIME" help:"Leave out what came later after the start."`
}

func (c *labTripCommand) Run() error {
	var run trip.Run
	for _, path := range c.Files {
		if err := readSamples(&run, path); err != nil {
			return err
		}
	}
	start, end := run.Span()
	if !c.Start.IsZero() {
		start = clock.From(c.Start)
	}
	if c.Until > 0 {
		end = start.Add(c.Until)
	}
	return run.Write(os.Stdout, start.Add(c.From), end)
}

func readSamples(run *trip.Run, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := run.Read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
