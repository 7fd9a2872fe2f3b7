package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"hopscope/internal/lab/even"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

type labGenCommand struct {
	Family string `default:"internet" help:"Layout: internet, mesh, clos, chain or scatter; or demo, which brings its own size and fault."`
	Size   string `default:"small" help:"tiny (6 agents), small (48), medium (240), kestrel (3,000), kestrel-wide (3,000, and 11,000 routers), kestrel-spread (3,000 in 1,000 sites), or huge (10,000 in 1,000 uneven sites)."`
	quirksFlag
	Seed     *uint64 `help:"Equal seeds give equal scenarios. Default: a fresh one."`
	Class    string  `xor:"events" help:"Add a fault of this class, as listed by lab bench."`
	Faults   uint    `xor:"events" help:"Add this many staggered plain faults."`
	Gap      float64 `default:"0.5" help:"Least seconds between the starts of staggered faults."`
	Hold     float64 `default:"40" help:"Seconds that each staggered fault lasts."`
	Until    float64 `placeholder:"SECONDS" help:"Leave out the staggered faults whose turn would make the run longer than this."`
	Warm     float64 `default:"100" help:"Seconds of calm before any fault."`
	Decoys   uint    `default:"3" help:"Harmless events to start along with a fault."`
	Rate     float64 `default:"667" help:"Probes a second from each agent. 0 sets no limit."`
	Output   string  `short:"o" type:"path" placeholder:"FILE" help:"Write the scenario here, not to standard output."`
	Record   string  `type:"path" placeholder:"FILE" help:"Also write an evenly probed recording of it, for analyze."`
	LinkRate float64 `default:"60" help:"Probes a second across the faulty link in that recording."`
}

type quirksFlag struct {
	Quirks   gen.Quirks `default:"realistic" placeholder:"LIST" help:"Habits of real equipment: realistic (the default) or classic (none), and shares such as egress=0.5,nat=0."`
	Borrow   *float64   `placeholder:"SHARE" help:"Let this share of the sites without a NAT borrow addresses. A fifth of sites' uplinks then check sources."`
	Egresses *float64   `placeholder:"SHARE" help:"Have this share of the sites with several uplinks probe by each."`
}

// AfterApply makes quirks of the shares, so that they reach every network and replay line.
func (f *quirksFlag) AfterApply() error {
	set := func(flag string, quirk, share *float64) error {
		if share == nil {
			return nil
		}
		if *quirk = *share; !(*share >= 0 && *share <= 1) {
			return fmt.Errorf("--%s is %v; it must be from 0 to 1", flag, *share)
		}
		return nil
	}
	return errors.Join(set("borrow", &f.Quirks.Borrow, f.Borrow), set("egresses", &f.Quirks.Egresses, f.Egresses))
}

func (c *labGenCommand) Validate() error {
	if c.Gap < 0 || c.Warm < 0 || c.Until < 0 || !(c.Rate >= 0) || c.Hold <= 0 || c.LinkRate <= 0 {
		return errors.New("--hold and --link-rate must be above 0, and --gap, --until, --warm and --rate at least 0")
	}
	return nil
}

func (c *labGenCommand) Run(ctx context.Context) error {
	// Surveying a large network takes many seconds, so an interrupt does not wait for it.
	var sc *scenario.Scenario
	generated := make(chan error, 1)
	go func() {
		var err error
		if sc, err = c.generate(seedOrFresh(c.Seed)); err == nil {
			fmt.Fprintln(os.Stderr, survey.NewMap(sc).Survey(0))
		}
		generated <- err
	}()
	select {
	case err := <-generated:
		if err != nil {
			return err
		}
		return c.write(ctx, sc)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *labGenCommand) write(ctx context.Context, sc *scenario.Scenario) error {
	if c.Record != "" {
		fmt.Fprintf(os.Stderr, "Recording to %s...\n", c.Record)
		if err := even.Save(ctx, c.Record, sc, even.Options{LinkRate: c.LinkRate}); err != nil {
			// Part of a recording would pass for a whole one.
			if info, _ := os.Lstat(c.Record); ctx.Err() != nil && info != nil && info.Mode().IsRegular() {
				err = errors.Join(err, os.Remove(c.Record))
			}
			return err
		}
	}
	if c.Output == "" {
		return sc.Write(os.Stdout)
	}
	return sc.Save(c.Output)
}

func (c *labGenCommand) generate(seed uint64) (*scenario.Scenario, error) {
	if c.Family == "demo" {
		demo := gen.Demo(seed, c.Warm)
		demo.ProbesPerAgentPerS = c.Rate
		return demo, nil
	}
	net, err := c.Quirks.New(c.Family, c.Size, seed)
	if err != nil {
		return nil, err
	}
	net.ProbesPerAgentPerS = c.Rate
	fmt.Fprintf(os.Stderr, "Following flows through %d links...\n", len(net.Links))
	opts := gen.Options{WarmS: c.Warm, Decoys: int(c.Decoys)}
	if c.Record != "" {
		opts.MinProbeShare = even.MinProbeShare
	}
	switch {
	case c.Faults > 0:
		err = gen.Schedule{Faults: int(c.Faults), GapS: c.Gap, HoldS: c.Hold, UntilS: c.Until}.Stage(net, opts)
	case c.Class != "":
		var class gen.Class
		if class, err = gen.ClassNamed(c.Class); err == nil {
			err = class.Stage(net, opts)
		}
	}
	return net.Scenario, err
}

func seedOrFresh(seed *uint64) uint64 {
	if seed != nil {
		return *seed
	}
	return rand.Uint64N(1e9)
}
