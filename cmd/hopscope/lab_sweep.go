package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/sweep"
)

type labSweepCommand struct {
	Scenario string   `arg:"" optional:"" help:"Scenario file. Its faults are dropped. Default: generated networks."`
	Networks int      `default:"1" help:"Networks to generate."`
	Family   []string `help:"Families of network to take in turn. Default: all."`
	Size     string   `default:"tiny" help:"tiny (6 agents), small (48), medium (240) or kestrel (3,000)."`
	Seed     *uint64  `help:"Seed of the first network. Default: a fresh one."`
	quirksFlag
	Share fleet.Share `placeholder:"I/N" help:"Do only the I'th of N equal parts of the networks. Give every part the same --seed."`

	Where  []string `default:"links,routers,ends" enum:"links,routers,ends" help:"Places to break."`
	Kind   string   `default:"loss" enum:"loss,heavy,black-hole,some-flows,bursts,delay" help:"loss (3%), heavy, black-hole, some-flows, bursts or delay."`
	Pairs  bool     `help:"Break two places at once."`
	Sample int      `placeholder:"N" help:"Draw at most N cases for each network."`
	Only   string   `placeholder:"CASE" help:"Run this one case, and print its verdicts."`
	Warm   float64  `default:"80" placeholder:"SECONDS" help:"Calm before the fault."`
	After  float64  `default:"20" placeholder:"SECONDS" help:"End a case this long after its named verdicts last changed."`

	Misses  bool   `negatable:"" default:"true" help:"Print the misses too."`
	Save    string `type:"path" placeholder:"DIR" help:"Write the scenario of each case that is printed."`
	Shrink  bool   `help:"First cut each scenario with false blame down to what it takes."`
	Results string `type:"path" placeholder:"FILE" help:"Add a line to this file as each case ends, for lab table."`
	Jobs    int    `short:"j" help:"Cases at a time. Default: one for each core."`
}

func (c *labSweepCommand) Validate() error {
	switch {
	case c.Networks < 1 || c.Sample < 0 || c.Jobs < 0 || c.Warm < 0 || c.After < 0:
		return errors.New("--networks must be above 0, and nothing can be negative")
	case c.Scenario != "" && (c.Networks > 1 || c.Share.Parts > 1):
		return errors.New("--networks and --share are for generated networks")
	case c.Share.Parts > 1 && c.Seed == nil:
		return errors.New("--share needs a --seed, the same for every part")
	case c.Shrink && c.Save == "":
		return errors.New("--shrink needs --save")
	}
	return nil
}

// Run prints a line for each problem, and then the figures. It fails if any claim was false.
func (c *labSweepCommand) Run(ctx context.Context) error {
	// Each case is small and soon garbage.
	debug.SetGCPercent(800)
	cfg, began := c.config(), time.Now()
	saved, err := openResults(c.Results)
	if err != nil {
		return err
	}
	defer saved.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	job := &bench.Job{Command: c.command(c.whole())}
	var all score.Report
	var kept []*sweep.Result
	cases, wrong, reported := 0, 0, began
	err = sweep.Run(ctx, cfg, func(r *sweep.Result) {
		if err := c.result(job, r).Write(saved); err != nil {
			fail(err)
		}
		all.Add(r.Report)
		if cases++; r.Crash != "" || r.Report.Summary().FalseBlame > 0 {
			wrong++
		}
		if printed := c.print(r); c.Save != "" && (printed || c.Only != "") {
			kept = append(kept, r)
		}
		if time.Since(reported) > 30*time.Second {
			fmt.Fprintf(os.Stderr, "%d cases done, %d wrong, in network %d of %d\n", cases, wrong, r.Network+1, cfg.Networks)
			reported = time.Now()
		}
	})
	if cases > 0 {
		fmt.Printf("%d cases in %.1f s, %d wrong\n%s\n", cases, time.Since(began).Seconds(), wrong, strings.Join(all.Figures(), "\n"))
	}
	if err = errors.Join(err, c.save(ctx, &cfg, kept)); err == nil && wrong > 0 {
		err = errors.New("some cases were wrong")
	}
	return err
}

func (c *labSweepCommand) config() sweep.Config {
	seed := seedOrFresh(c.Seed)
	if c.Seed = &seed; len(c.Family) == 0 {
		c.Family = gen.FamilyNames()
	}
	from, to := c.Share.Of(c.Networks)
	cfg := sweep.Config{
		Networks: to - from, Where: c.Where, Kind: c.Kind, Pairs: c.Pairs || strings.Contains(c.Only, "+"), Sample: c.Sample, Only: c.Only,
		WarmS: c.Warm, AfterS: c.After, Jobs: cmp.Or(c.Jobs, runtime.GOMAXPROCS(0)),
		Network: func(n int) (*scenario.Scenario, error) {
			if c.Scenario != "" {
				return scenario.Load(c.Scenario)
			}
			family, seed := c.network(n)
			net, err := c.Quirks.New(family, c.Size, seed)
			if err != nil {
				return nil, err
			}
			return net.Scenario, nil
		},
	}
	if c.Only != "" {
		cfg.Changed = printNews
	}
	return cfg
}

func (c *labSweepCommand) network(n int) (family string, seed uint64) {
	from, _ := c.Share.Of(c.Networks)
	return c.Family[(from+n)%len(c.Family)], *c.Seed + uint64(from+n)
}

func (c *labSweepCommand) print(r *sweep.Result) bool {
	problems := slices.DeleteFunc(r.Problems(), func(p string) bool { return !c.Misses && strings.HasPrefix(p, "MISS") })
	for _, problem := range problems {
		fmt.Printf("%s  # %s\n", problem, c.replay(r))
	}
	for i := 0; c.Only != "" && i < len(r.Report.Faults); i++ {
		f := &r.Report.Faults[i]
		fmt.Printf("the ceiling of %s: %s (%s)\n", f.What, f.Ceiling.Claim, f.Ceiling)
	}
	return len(problems) > 0
}

// result numbers a case by its network and its place there, so that shares merge.
func (c *labSweepCommand) result(job *bench.Job, r *sweep.Result) *bench.Result {
	family, seed := c.network(r.Network)
	class := gen.Class{Name: "sweep-" + c.Kind, Goal: 0.99}
	if c.Pairs {
		class.Name += "-pairs"
	}
	result := &bench.Result{Job: job, N: int(seed-*c.Seed)<<32 | r.Index, Class: class, Family: family, Seed: seed, Report: r.Report, Replay: c.replay(r)}
	if r.Crash != "" {
		result.Contradictions = r.Problems()
	}
	return result
}

func (c *labSweepCommand) save(ctx context.Context, cfg *sweep.Config, results []*sweep.Result) error {
	errs := make([]error, len(results))
	parallel.Each(cfg.Jobs, len(results), func(_, i int) {
		r := results[i]
		path := filepath.Join(c.Save, strings.NewReplacer(":", "-", "/", "_").Replace(r.Scenario.Name+"-"+r.Case)+".json")
		if c.Shrink && r.Report.Summary().FalseBlame > 0 {
			r = cfg.Shrink(ctx, r)
			fmt.Printf("%s: %d routers, %d links: %s\n", path, len(r.Scenario.Routers), len(r.Scenario.Links), r.Problems()[0])
		}
		errs[i] = errors.Join(os.MkdirAll(c.Save, 0o755), r.Scenario.Save(path))
	})
	return errors.Join(errs...)
}
